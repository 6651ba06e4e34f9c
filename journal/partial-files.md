# A killed writer leaves a `.partial` file

Still open. No option is both simple and certain never to delete the file of another process. They were compared by reasoning only.

| Option | Why not |
|---|---|
| Delete by age, or by a process id in the name | A paused writer looks old, and process ids repeat across containers and hosts. |
| Delete the files whose `flock` is free | A new file is unlocked for a moment, and NFS may lock on one host only. End layers never reuse a name, so every write would list its directory. |
| Delete them when a bank starts | `bank restore` and the scoring commands write to the same directories. |
| `O_TMPFILE`, then link and rename | It deletes nothing and would pass the test, but a kill after the link still leaves the file. That window includes an `fsync`, which the link count needs. NFS lacks the flag. |
