# A bank's full disk does not make the ledger grow faster

A lead from reading the code, which did not reproduce. One of 4 banks had its state on a tmpfs, in an open-ended ring with 1 replica.

| 40 s each | Entries | Accepted checkpoints | Attempts of that bank | Laps |
|---|---|---|---|---|
| Before | 956 | 228 | 43 | 43 |
| Full | 1,015 | 164 | 159, all refused | 41 |
| Freed | 1,089 | 260 | 50 | 49 |

The bank gets `max_deferral_count + 1` attempts a lap, as any bank whose turns fail. Each trains before its write fails, and adds 2
entries against the 4 of an accepted turn. The ring loses that time. The bank resumed without a restart. Nothing was changed.
