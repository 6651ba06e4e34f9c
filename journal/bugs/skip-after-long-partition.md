# A partition of all banks cost the next bank a skip

**Found by** a full-size deployment of 240 banks, in which all banks were cut off for 45 s.

**Cause.** A link outage protects banks for five heartbeat timeouts, which a long partition outlasts. The leader then waits until half of the banks are connected.
Banks reconnect one by one, so at that moment each is absent with a probability of about a half, and the leader skipped it at once. Four misses cost a bank its turn in the lap.

**Fix.** After the leader has waited for a majority of the banks, it skips none for five heartbeat timeouts. No minority can cause that wait.

**Test.** `test_bank_may_reconnect_after_the_majority_of_a_long_partition`.

**Cost.** A bank that is really dead can delay the first turn after such an outage by 10 s.
