"""The constants that the layers for training share with compiled inference, which has no torch."""

DETECTORS_PER_OUTPUT = 4
DETECTOR_GAIN = 2.0
DETECTOR_OFFSET = 8.0
"""Detectors start far below the decision threshold, so each fraud pattern raises only a few."""
BIN_COUNT = 1024
BIN_PERIOD = 3.0
"""A routing table's bins repeat after about this many standard deviations of the projection."""
MAX_BRANCH_DROP_LOGITS = 1.0
"""How far branches can lower a row's logit below the shared path's. Vetting can miss a
backdoor in a few branches, and this bounds its effect."""
EXCEPTIONS_KEY = "exception_rules"
