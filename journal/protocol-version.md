# The protocol version

## Problem

Commits aef1d4a and 1c49d40 both called themselves 0.1.0 and cannot run in one ring. No call said which
of them had sent it. 1c49d40 is now known as 0.2.0.

## Options

| Option | Old caller, new replica | New caller, old replica | Cost for each call |
|---|---|---|---|
| A metadata header, checked in `authorize` | Refused | **Served**: the old replica ignores the header | A header and a look-up |
| The same, and a header in each reply | Refused | Noticed only after the replica has acted on the call | Also a client interceptor |
| One check when a client starts | Needs one of the above | Misses a replica that comes back later | None |
| The version in the protobuf package name | Refused | Refused: the old replica has no such method | One pattern match |

Only the last was built, because it alone makes a released replica refuse. The package is `ringvet.v2`,
and the services that are not in `ring.proto` take their prefix from it. Both earlier releases count as
version 1, their `ringvet.Recovery` service included, which named no version.

A replica answers another version with `UNIMPLEMENTED` and a message that names both. A replica of
version 1 gives the same code with "Method not found!", which the caller rewrites. Unlike
`PERMISSION_DENIED`, that code is not final for a client, so it goes on to a replica that was upgraded.
