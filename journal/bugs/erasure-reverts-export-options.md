# Erasing one row gave exports the options of an old file

**Found by** an independent test of the row store, on the unchanged commands. An export's recall fell from 100% to 0 after `delete-rows`.

**Cause.** The newest batch was the one with the highest revision, which an erasure raises.

**Fix.** It is the one whose file was read last. See [row-history.md](../row-history.md).

**Tests.** `test_erasure_keeps_the_options_of_the_last_file`.

**Cost.** Batches of 0.5.0 have no time of reading, so their order of import decides.
