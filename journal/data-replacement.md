# Holding a replaced data file

## Problem

A running bank used any replacement that parsed. A file that was replaced by its header overwrote the
local model and the calibration rows, which removed the floor, and a file in cents spent privacy
budget. A load that failed on a full disk was never repeated, because the watcher remembered only that
it had tried this version of the file.

## Where the previous rows are kept

They must survive a restart, when the configured file no longer has them.

| Option | Verdict |
|---|---|
| Keep the encoded cache entry | It is not synced, any change to the reader invalidates it, and the budget's hashes need the parsed values. It would become a stored format. |
| A hard link to the accepted file | `export > bank.csv` writes in place, and destroys both. |
| A byte copy, with the input options under which it was accepted | Chosen. Every reader gets a configuration that names the copy, so none can see a held file, and the file cannot change between their passes. It costs the file's size again, and holds the ignored columns too. |

The copy is encoded before its record is committed, so a restart on a full disk finds the accepted rows
in the cache. The first version would have exited when a bank started on a disk that was both empty and
full. Such a bank now joins without rows and repeats the load.

A first load of a 206 MB CSV file with 2 million rows took 24.3 and 22.6 s without the copy and the
checks, and 24.5 and 24.4 s with them (alternating, 2 threads, load average 22 on 32 cores). The checks share
the pass that computes the profile.

## What is held

The scoring checks already find other units, swapped columns and emptied columns. They ignore labels and
the row count, so three rules were added: under 85% of the rows (February has 90% of January's days), under
half of a class, and a byte prefix of the previous file.

Each of the 40 banks of `handbook` and `sparkov` accepted the first half of its file, and was then given:

| Replacement | Held |
|---|---:|
| The whole file | 0 of 40 |
| A window that overlaps by half | 0 of 40 |
| The second half | 1 of 40 (54 fraud rows, against 185) |
| The header | 40 of 40 |
| Half of the second half | 40 of 40 |
| The second half, with amounts in cents | 40 of 40 |

At all 40, the rows read from the copy equal those read from the file, so training is unchanged.

A confirmation names the content's digest. A setting or a flag of `bank run` would stay on, and let
the next bad file through.

`status` learns of a rejected file through one bit on the bank's stream. A file in the state directory
cannot be written on a full disk, and the operator could not read it. The reason stays at the bank, because
it can contain the fraud count.

## Another unit in the added rows only

When a source system changes its unit, a growing file has both. With 11,000 old rows and 5,000 new ones in
cents, the whole file passed, the new rows spent their budget, and a panel accepted their expert. The rows that
the accepted copy lacks are now also checked alone, for units only: new customers bring new codes.

Each bank accepted the first two thirds of up to 20,000 rows, in order of time. Files held after rows were appended:

| Appended | Unchanged, all 58 banks | Cents, `handbook` and `sparkov` | Cents, Xente |
|---|---:|---:|---:|
| 1% | 0 | 40 of 40 | 3 of 18 |
| 10% | 0 | 40 of 40 | 12 of 18 |
| 50% | 0 | 40 of 40 | 17 of 18 |

The check of the whole file held none of these. The new one parses both files once more, which took 10 s of the
20 s for a replacement of 895,000 rows (one run, 2 threads, a busy machine). Stored row hashes would save that, but
polars does not keep its hash stable across versions.
