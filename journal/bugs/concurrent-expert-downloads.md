# An import at every bank made the leader report a hung disk

**Found by** a deployment of 1,000 banks ([thousand-banks.md](../thousand-banks.md)). After an import, every bank downloads all experts. The leader logged `object_write_failed` 198 times on a healthy disk, and a review of experts took up to 22 s instead of 0.3.
220 new scorers answered 503 for about 90 s, and a repetition of their downloads alone took 66 s.

| Cause | Fix |
|---|---|
| Uploads waited behind the downloads' reads on one thread, beyond the timeout of a write. | Writes have their own thread. |
| A replica read and hashed each file again for each bank, and each system call waits for the interpreter's lock. It also listed all servable experts three times for each page. | Overlapping downloads share up to 64 MiB of verified experts, so a later download still detects a damaged file. The list is kept until the next entry. |
| Every bank asked the leader or its first replica, also for a release. | A model's builder, the scoring commands and the pattern check start at a random replica. |
| One replaced expert refused its page, and the bank then dropped all earlier pages. | A page leaves such experts out, and is refused only if none is left. The bank caches each page. |

**A wrong first fix.** Faster and spread downloads filled every link, and the scorers' polls for flags failed for up to 16 s. So requests of more experts than a review has now share 40 MB/s at each replica.

**Cost.** That limit also applies on faster links. 1,000 banks with 20 MB of new experts each need about 3 minutes.

**Tests.** `tests/unit/replica/test_concurrent_expert_downloads.py`, and `test_flag_withdraws_an_expert_from_replicas_caches_backups_and_reports` for the partial page.
