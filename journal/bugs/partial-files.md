# A killed writer leaves a `.partial` file

A writer now holds a `flock` on its temporary file, and each process deletes the unlocked ones before its first write to a directory. That answers the objections in the second row below:
the writer checks after locking that its file still exists, and otherwise creates another; a directory is listed once; and since names are random, a mount that locks on one host only can fail
a concurrent write, but never gives it wrong content. A file stays until some process next writes to its directory. The options were compared by reasoning only.

| Option | Objection |
|---|---|
| Delete by age, or by a process id in the name | A paused writer looks old, and process ids repeat across containers and hosts. |
| Delete the files whose `flock` is free | A new file is unlocked for a moment, and NFS may lock on one host only. End layers never reuse a name, so every write would list its directory. |
| Delete them when a bank starts | `bank restore` and the scoring commands write to the same directories. |
| `O_TMPFILE`, then link and rename | It deletes nothing and would pass the test, but a kill after the link still leaves the file. That window includes an `fsync`, which the link count needs. NFS lacks the flag. |
