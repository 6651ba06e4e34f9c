"""The rules of the fold that differ between ledger versions, and the version that began each.

Stored entries keep the rules under which they were validated, so no row may ever change.
"""

from enum import Enum, unique


@unique
class LedgerRule(Enum):
    EXPERTS = 2, "Records about experts are valid."
    BANK_FLAGS = 2, "An operator can flag every turn of a bank."
    RETRAINING = 2, "A flag removes a turn, and later turns are trained again instead of replayed."
    ONE_TURN_PER_LAP = 2, "A returning bank gets no second turn in a lap."

    TURNS_BESIDE_AUDITS = 3, "Turns continue while a release is pending."

    OWED_TURNS = (
        4,
        "A rolled-back turn stays owed if its bank is absent or its lap unscheduled.",
    )
    RETURNS_TO_CURRENT_LAP = 4, "A returning bank joins the current lap, unless it had its turn."
    DEFERRALS_ACROSS_LAPS = 4, "A deferral's distance continues into laps that are planned later."
    SETTLED_END_LAYERS = 4, "A turn may start from end layers that precede the snapshot's turns."
    PANELS_IN_FIXED_ORDER = 4, "A committee that adjacent colluders could capture does not decide."
    SPLIT_REVIEW_ROLLBACKS = 4, "An undecided review rolls its turn back."
    LASTING_OBJECTIONS = 4, "Only a dismissed review withdraws an objection."
    REVIEWS_BEFORE_ACCEPTANCE = 4, "Some acceptances wait for the review of an ancestor."
    COUNTED_REVIEW_ROLLBACKS = 4, "A confirmed review counts as an automatic rollback."
    FLAGS_BY_RELEASE_WEIGHTS = 4, "A flag on a release covers every release of the same weights."
    UNIQUE_KEYS = 4, "A key that was replaced never returns."
    LEADER_CERTIFICATE = 4, "The first entry may renew its signer's certificate."

    AMENDMENTS = 5, "An operator can amend the rules and the settings."
    REPEATED_MISSED_TURNS = 5, "Turns that most banks have missed are queued again, not dropped."
    PLANNED_WITHDRAWALS = 5, "A bank can withdraw while the releases with its turns still score."
    REPLICA_CHANGES = 5, "An operator can admit, promote and remove replicas."
    STREAM_MEASUREMENTS = 5, "A sealed turn may carry the result of the stream check."

    INTERIM_FLAGS_BY_ANCESTRY = 6, "A flag stops only the interim releases that contain its target."
    SECOND_ATTEMPTS = 6, "A turn that a vote refused has one more attempt, before a panel."
    KEPT_LAP_COUNTS = 6, "A rollback in a continuous ring keeps the laps that an operator added."
    UNIQUE_STARTED_LAPS = 6, "A started lap never has the number of a flagged turn's lap."
    CLAIM_TIMES = 6, "The state keeps the time of each bank's last claimed lap."

    def __init__(self, first_version: int, description: str) -> None:
        self.first_version, self.description = first_version, description
