# Any bank, even a removed one, exhausted a replica's memory

**Found by** an independent test of the ring with a misbehaving bank (`ring-removed-bank-exhausts-replica-memory`).
The `end_layer_versions` message was a lead of the same test.

**How it showed.** 128 concurrent unary calls of 16 MB from a removed bank aborted every replica at a cap of 2 GiB.
So did compressed calls of 16 kB, short of the abort.

| Cause | Fix |
|---|---|
| gRPC receives a unary request before the handler runs, and so before any check | The interceptor registers each unary method as a stream, which is the same on the wire. It counts the call and checks membership, then reads. The handler checks the role. |
| A call was counted only after the membership check, which can wait | It is counted first |
| The server decompressed requests | It accepts no compression |
| Protobuf expands repeated fields: 8 million empty digests took about 265 MB, and 16 million versions 272 MiB | A limit for each method, before decoding. Above 128 KiB, a request must consist of single bytes or string fields. |
| gRPC keeps a call's exception in a reference cycle, and its frames held the request | The interceptor drops the traceback. Without that, 32 refused calls in sequence held 461 MiB; with it, 45 to 126 MiB. |
| `Echo` held messages of any size while it delayed them | At most the 256 KiB that `doctor` sends |

Added peak memory of one replica, for 96 concurrent calls of 16 MB:

| Caller | Before (1 run) | After (5 runs) |
|---|---|---|
| Suspended bank | 2,596 MiB | 80 to 252 MiB |
| Active bank | 3,553 MiB | 743 to 973 MiB |

I had expected 512 MiB for the active bank, its 32 messages. gRPC copies each message once, and its size limit is
for the whole server, so a method's limit applies only after receipt. 512 calls of 4 MB on 4 connections added
346 MiB from an active bank, and 2 MiB from a suspended one.

`traceback.clear_frames` was the first idea for the cycle. It would also close a suspended coroutine that is in
the traceback, so it was dropped. Checking the size after decoding would leave the peak and the processor time.

**Test.** `tests/integration/test_request_memory.py`. The find's script names protocol version 2, so a replica
refuses its calls as `UNIMPLEMENTED` whatever the fix does. It was run with version 3, plain and compressed.

`test_refused_requests_are_freed_at_once` failed when run alone, at 350 MiB, and passed after the file's other tests. That was no
leak: over 208 refused calls the replica levelled off 420 MiB higher, because each of gRPC's threads has a malloc arena that
retains freed blocks. One arena alone left 111 to 160 MiB against the limit of 200, and a low mmap threshold 280 to 372. The
test now has a new replica with one arena and no garbage collector, and measures a second round: 20 to 40 MiB with the fix, 489 to 493 without.

**Cost.** A unary call reads its caller's certificate twice, and takes one more pass of the event loop. Not measured.
