# A schema without personal data

## Problem

Inference listed the 100 most frequent values of each text column that had at least 10 sampled rows.
On an unedited Sparkov file that gave 100 streets, 100 first names and 100 surnames, and the schema
is copied into the ledger, every kit and every export. The threshold counted rows, and one customer
has many. Numbers leaked too: the centre was rounded relative to the spread, so a column of nearly
equal coordinates or phone numbers got a centre with six to ten significant digits.

## Options

| Option | Verdict |
|---|---|
| Count customers instead of rows | Needs to know which column is the customer. Many files have none. |
| A list of personal column names | Misses `vorname` and `x7`. Kept only to drop columns that would overfit; nothing private depends on it. |
| Store a hash of each frequent value | Keeps the exact top 100, but every member can hash a phone book and compare. A secret salt does not help: all members need it to encode. |
| List any small set of short values | Ann, Eve and Joe are a small set of short values. So are initials and PINs. |
| List each value that is in a public list | Lists the surname Cash and the first name Ben (Benin). |
| Hash everything | Safe, but `data validate` can then never report a wrong country code, and vetting reports become unreadable. |
| **List a column only if 90% of its distinct values are in one public list, and hash the rest** | Chosen. Members are listed, the other 10% never. ISO lists do not match title case. |

With buckets the schema holds nothing per value, so a dictionary has no target. The one
data-dependent field is the seed: inference tries 256 and keeps that with the fewest colliding rows.
Without it, 5 channels in 16 buckets collide half of the time. It can carry 8 bits about the whole
set of values, which is the bound that the documentation states.

Every number is now rounded to two significant digits. A column such as 2015 to 2019 is then encoded
coarsely, and inference says so; `--share` restores the precise centre.

## How many buckets

PR-AUC of a ring without vetting, seed 0. Only columns with over 60 values are hashed. Runs of one
setting differ by about 0.01.

| Encoding | `many_levels` (2,000 and 200 Zipf values, each with its own effect) | Sparkov (693 merchants) |
|---|---:|---:|
| The 100 most frequent, listed | 0.499 | 0.902 |
| Column dropped | 0.405 | 0.899 |
| 32 buckets | 0.444 | 0.903 |
| 128 buckets | 0.470 | 0.904 |
| 256 buckets | 0.480 | 0.906 |
| 512 buckets | 0.486 | |

These runs had no seed search. 512 buckets took 1.5 times as long as 256, and push the numeric ramps
out of the head's 512 features. The default is 256.

The first version gave every column 128 buckets. An unedited file has many columns that identify a
customer (city, postcode, job, names), which the model memorises and which displace the ramps.
Columns now share a budget of 384 values. On Sparkov with five such columns added, under names that
inference does not know:

| Schema | Indexes | PR-AUC | Recall at 0.1% | Recall at 1% |
|---|---:|---:|---:|---:|
| 100 listed levels a column | 684 | 0.836 | 0.693 | 0.917 |
| Up to 128 buckets a column | 870 | 0.796 | 0.632 | 0.892 |
| The shared budget | 308 | 0.879 | 0.747 | 0.942 |

A wrong turn: the budget first ignored values that occur once, to discount free text. Three columns
with one common value and a long tail then got 256 buckets each.

## "742.000"

This is 742 from a decimal column, or 742000 with a thousands mark. A listed column tries the grouped
reading first, as version 1 did, and then the decimal one. A hashed column cannot try both, so the
hash drops trailing groups of zeros and both readings share a bucket. Changing `normalize_level`
itself was rejected: `--missing-value 99` would then have erased amounts written as `99,000`.

## Memory

Inference took 2,551 MiB on a Parquet file of 300,000 rows and 400 columns. The sample was 200,000
rows whatever the width. A limit of 5 million cells brought that file to 767 MiB, but a file of
incompressible floats in one row group still took 1,261 MiB, because reading a slice loads the whole
row group of every selected column. Sampling 32 columns a pass, with the same random priorities in
each, and 4 million cells gives 518 MiB on that file and 465 MiB on the first.
