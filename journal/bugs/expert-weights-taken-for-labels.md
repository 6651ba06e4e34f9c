# The leak detector took an expert's weights for labels

**Found by** one of five full runs of the suite, in which `test_no_message_and_no_replica_file_contains_a_secret` failed.

**Cause.** The 66 matching bytes were in the float16 weights of a published expert: 16 consecutive rows of (0, 1). Nothing leaked.

**Fix.** A run of zeros and ones is exempt if the parsed weights of one of the run's experts contain all of it. A first attempt
counted 8 or more rows of (0, 1) as one. An independent check showed that it missed sorted one-hot labels.

**Test.** `test_detector_finds_labels_beside_expert_weights_of_zeros_and_ones`.
