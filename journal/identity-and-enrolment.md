# Identity, enrolment and access control

## The problem

240 organisations must join without anyone else seeing their private keys. The end-layer seed must
reach every bank and no replica. A bank's certificate must never pass as a replica's or open etcd.
Removal must take effect at once. Times below are from a shared 32-core machine at a load of 20-30.

## Keys

**One Ed25519 key for TLS and signatures** was the first idea. A grpcio 1.86 handshake with Ed25519
certificates fails with `NO_COMMON_SIGNATURE_ALGORITHMS`. So TLS uses P-256, and a URI name in the
certificate binds the role, the name and the Ed25519 key. The name is not read from the common name,
which holds 64 bytes, or 21 Chinese characters, while bank names come from file names.

**The seed** is encrypted with HPKE to a third, X25519 key that is deleted after installation. Reusing
the P-256 key would have saved a key, but uses one key for both signing and key agreement. The root
signs the whole grant: encryption alone would let whoever carries the file substitute a seed that
they know.

A wrong guess: for reproducible simulations I first derived the end-layer seed from `--seed`. That
seed is in the charter, so any replica could have recomputed it. It is now random in simulations too,
at the price that two runs with one `--seed` differ.

**One file holds both keys and the certificate**, so that a rotation is one rename and a crash cannot
leave a key beside the wrong certificate. etcd accepts the same file as its key and its certificate.

## Keeping banks out of etcd

| Option | Verdict |
|---|---|
| etcd's allowed-name flags on a name that only replicas have | Not tried. Safety would rest on two flags being right. |
| A second root for replicas | The charter and auditors would need two roots. |
| An intermediate authority for replicas, the only one that etcd trusts | Chosen. A test on a running cluster shows etcd refusing bank, operator and auditor certificates. |

Other certificates also lack the server usage and any DNS name. A bank that is named like a replica's
DNS name is refused as a server, with "unsupported certificate purpose".

Not solved: neither gRPC nor etcd consults the ledger during a handshake, so a replica's old
certificate still works there after a rotation. It would take a revocation list that is distributed
to every bank. The deployment guide says so.

## The number of steps

The first sketch had six: create the authority, request, approve, install, write the charter, copy it
to the replicas. Letting members make their requests *before* the consortium exists leaves three:
request, `init`, install. A replica's request carries its address, so nobody types the list of
replicas, and its grant carries the charter.

## What the tests on a running cluster found

1. **An operator who rotated its own key locked itself out.** The record closed the operator's open
   calls, including the one that submitted it, and the grant was to be written after the reply. With
   one operator, that would have ended the consortium. This one case now writes the grant first. For
   admissions the order stays, because a refused request must not leave a file with the seed.
2. **A restarted replica denied a valid member.** It had not yet read the member's rotation, and
   clients take a denial as final. A replica now makes a linearizable read before it denies, and
   answers "unavailable" if it cannot. Members never pay for that read. The rate limit comes first,
   so that a removed bank cannot flood etcd with it.

Ending an open stream takes both an abort and a cancellation of the handler: the abort gives the peer
the reason, but can wait behind data that the peer does not read, so it has 0.1 s.

## Channel options

Reconnection after an outage of 11 s, 10 channels:

| Backoff | Median | Worst |
|---|---|---|
| gRPC's default, from 1 s to 120 s | 5.59 s | 7.25 s |
| From 0.1 s to 0.4 s (chosen) | 0.25 s | 0.45 s |

Downloads in 1 MiB messages over the link emulator, median of 3, first / second on one connection:

| Flow control | 30 MiB, 1 Gbit/s, 30 ms | 30 MiB, 1 Gbit/s, 80 ms | 8 MiB, 100 Mbit/s, 80 ms |
|---|---|---|---|
| The link's limit | 0.28 s | 0.33 s | 0.75 s |
| Bandwidth probe, 64 KiB initial window (default, chosen) | 0.30 / 0.29 | 0.48 / 0.34 | 0.76 / 0.76 |
| Bandwidth probe, 8 MiB initial window | 0.30 / 0.29 | 0.48 / 0.34 | 0.76 / 0.76 |
| Fixed 8 MiB window | 0.29 / 0.29 | 0.47 / 0.47 | 0.76 / 0.76 |
| Fixed 16 MiB window | 0.29 / 0.29 | 0.35 / 0.35 | 0.76 / 0.76 |

I had expected a larger initial window to matter, and had set it. It changed nothing and was removed.
A fixed 16 MiB window gains 0.13 s once for each connection on the longest link, but lets every
stream of a hostile bank buffer that much. The emulator relays TCP, so these figures leave out TCP's
own slow start.

## Provisioning 1,000 kits

Simulations use the same code as real enrolment, with an fsync for every file. One thread took 26.4
and 16.3 s; 32 threads, whose fsyncs the file system commits together, took 9.1 and 8.0 s. The rest
is processor time in one interpreter, which was not worth a process pool.

## Diagnosis

gRPC reports a wrong authority, a wrong name, an expired certificate and a closed port all as
`UNAVAILABLE`, with texts that are no stable interface. `ringvet doctor` therefore shakes hands with
Python's `ssl` module and reads OpenSSL's verification code.

The link test echoes random bytes, because timing the download of a small model measures only
latency. It read 96 Mbit/s on a 100 Mbit/s link at 80 ms, and 881 on 1,000 at 30 ms. It read only 510
on 1,000 at 80 ms, where its 32 MiB end before the window has grown; that is far above the threshold
for a warning.
