# A repair kept the ages that were computed during the damage

**Found by** the row store's stateful test (seeds 1196, 1761 and 1937).

**How it showed.** A batch's file of values was damaged, and another file was imported. Importing the first file again printed "nothing changed".
Its rows were back, but the bank's newest time was still that of the other file. With a date in the future, every unlabelled row counted as legitimate.

**Cause.** Parsing rewrites the file of values under the same digest. The batch was verified only after that, so the repair counted as a redelivery. Neither the clock nor the later batches were decided again.

**Fix.** A batch also counts as damaged if it was so when the history was loaded, which precedes parsing.

**Test.** `test_repair_recomputes_the_newest_time`.
