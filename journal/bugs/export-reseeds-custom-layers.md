# An export of a custom head scored with other random values

**Found by** an independent test of custom models (S13).

**How it showed.** With a random tensor as a plain attribute of the head, `bank predict` and the export differed by up to 0.99 under one model id.

**Cause.** A bank builds its end layers from the consortium's seed. An export has only their `state_dict`.

**Fix.** `simulate`, `init` and `bank export` refuse end layers whose outputs change when they are loaded over another seed. Putting the seed
into the export was the other option, but it would let the file's holder compute every bank's head.

**Test.** `test_unusable_layers_are_refused_before_a_run`.

**Cost.** A running consortium with such a factory can use only `bank predict`. Its earlier exports stay wrong.
