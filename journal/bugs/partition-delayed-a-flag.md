# A flag applied over 5 s after a partition had healed

**Found by** a check of the promises, which measured 5.4 s. The manual had been reworded to allow it.

**Cause.** A follower kept its connections through a partition, and TCP doubles the pause between retransmissions. gRPC closed them only after 20 s.

**Fix.** A follower's connections have a `TCP_USER_TIMEOUT` of 2 s, which gRPC takes from its keepalive timeout. A new connection retries about every second.
[failing-closed.md](../failing-closed.md) has the measurements, and a first fix that overloaded a slow ring.

**Test.** `test_kernel_closes_a_partitioned_connection_and_a_failed_call_does_not`. It checks the socket's option, since dropping packets needs root.

**Cost.** A link that loses every packet for 2 s costs a TLS handshake. Behind a TCP proxy, only the keepalive ping detects a partition, after up to 7.5 s.
