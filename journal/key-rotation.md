# Revoking a replica's key, and renewing after expiry

## The problems

Both were reproduced on the first release with real processes. The tests are
`test_key_rotation.py` and `test_certificate_renewal.py`.

1. After `member rotate`, a replica's old key still opened both etcd ports, still passed as that
   replica to banks and operators, and was accepted by any replica that was catching up. Only the
   ledger knew of the rotation, and no TLS handshake reads the ledger.
2. `consortium init` gives every founder the same expiry. From that second no operator can connect
   to rotate a key, and no replica's new key can sign the entry that would admit it.

## Making TLS refuse the old key

| Option | Result |
|---|---|
| Check the server's certificate after the handshake | A Python gRPC client cannot read it. A second handshake with `ssl` says nothing about gRPC's connection. |
| Revocation lists | etcd reads one only for connections that it accepts: not for those that it dials, nor for open ones. Python gRPC has no setting for one. |
| A DNS name for each key, which clients demand | Not built. Certificates that were already issued lack the name. |
| A new intermediate at each rotation | Every replica would need a new certificate at once. |
| The replica's own certificate as the only trust anchor | Chosen. |

I had expected BoringSSL to insist on a self-signed anchor. It does not: with grpcio 1.86 a channel
that trusts one leaf accepts that replica and refuses its sibling. etcd 3.4.23 does the same with
leaves in `trusted-ca-file`, on both ports. The anchor must exclude the intermediate, or it admits
every replica again. etcd reads the file once, so a rotation restarts the members in place, which
also closes the old key's connections.

Two details of gRPC shaped `PinnedChannel`. Credentials are fixed when a channel is created, so the
wrapper opens a new one for a new anchor. Closing the old one would raise `CancelledError` in every
task that has a call on it, so it stays open and the bank ends its `Follow` stream itself.

## Telling members which certificate is current

Reading it from the ledger is circular: a replica with an empty disk must choose whom to read the
ledger from. Idle banks get no entries either. So the certificates order themselves. The authority
writes a generation into the subject, anyone may pass a certificate on, and the highest wins. Every
replica streams its list to every member, on a connection that accepts any replica's certificate.
That costs each bank one more connection for each replica.

The first idea for the order was `notBefore`. It ties within a second, and one certificate issued
under a clock that was ahead could only be superseded by another that is not valid yet. The
generation is the time of issue or the previous generation plus one, whichever is larger. Older
certificates count with their time of issue.

A command waits for all replicas' lists, or for 0.5 s after a majority's, or for 3 s. Demanding a
majority would close the last gap, a member that has not heard of the rotation and reaches only the
old key's holder. It would also cut off every bank that has a route to one replica only.

## Renewal

| Option | Result |
|---|---|
| New certificates for the same keys, with membership by key | Needs no ledger record, but keys then never expire, and it does not help with lost ones. |
| The operator signs the rotations offline, and grants carry them | The order is circular: the operator's new key needs an entry, which needs a replica's new key, which needs the operator's. |
| A replica keeps its old key to sign one last entry | Uses an expired key, and does not help with lost ones. |
| The certificate is its own authorisation | Chosen. |

`certificate_renewed` is valid if the certificate was issued after the ledger's one expired. That
compares two signed dates, so the fold still reads no clock. A key that was rotated out has a lower
generation and cannot return. Replicas need no expiry: members follow the newest certificate anyway,
so the ledger must too. The price is that whoever holds `authority/` can replace a replica without an
operator's key. It could already issue a certificate that opened etcd.

Found on the way: repeating `member rotate` with an *earlier* request reused its certificate and put
the rotated key back. That is now refused; [replaced-key-returned.md](bugs/replaced-key-returned.md) covers
other copies of the authority, and ledgers that already hold such a return.

The replicas' intermediate is certified again when a new certificate would outlast it. The root is
not: kits, backups and auditors pin its fingerprint.
