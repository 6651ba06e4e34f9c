"""The values of --turns."""

from typing import Literal

TurnKindName = Literal["split", "local"]

TURN_KIND_DESCRIPTIONS = {
    "split": "the leader can recover every training label and most feature values; "
    "it runs the backbone and enforces the step budget.",
    "local": "the leader sees one update a turn and no per-row value; "
    "each bank runs the backbone, and a malicious one can craft its update.",
}
