# `%s` inside a longer format read milliseconds as seconds

**Found by** an independent test of file reading. With `/Date(%s)/`, times were 56,000 years late, and 1,278 of 5,000 scores
changed by over 0.1. None does now.

**Cause.** The unit was detected only if the format was exactly `%s`. Inference had the same comparison, so `%s%.f` made any
long number a timestamp.

**Fix.** The number at `%s` is converted to seconds before polars parses the value. One that is outside 1990 to 2099 in every unit
stays in seconds up to the year 9999, unless its batch shows another unit. Plain numbers that are never Unix times, such as
day numbers, do not match. A first version refused `500000000.5` (1985), which had been read correctly.

**Limit.** A batch that holds only milliseconds from 1962 to 1977 is still read as seconds.

**Test.** `tests/unit/test_time_stated_unix_format.py`.
