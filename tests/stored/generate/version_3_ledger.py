"""Writes a version 3 ledger without weights. Needs the released code: see ../README.md."""

import sys
from datetime import timedelta
from pathlib import Path

from version_2_ledger import ExpertHistoryBuilder, write_ledger

from ringvet.protocol import commands, records
from tests import ring_driver


def accept_attempts_without(ring, absent_bank, count):
    for _ in range(count):
        while ring.state.slots[0].bank == absent_bank:
            ring.append(records.TurnSkipped(bank=absent_bank))
        ring.accept_attempts()


def accept_audit(ring):
    with ring.select_audit():
        ring.append(ring.build_acceptance())


def build_history():
    """Use every rule that version 4 changed, and end in a retraining with a deferred turn."""
    ring = ExpertHistoryBuilder(
        order="shuffled", rollback_horizon=32, lap_count=6, max_automatic_rollbacks_per_lap=1
    )
    ring.accept_experts(ring.banks)
    ring.accept_attempts(4)
    ring.open_vote(release=True)
    ring.accept_attempts(2)
    ring.open_vote()
    accept_audit(ring)  # Between the opening and the acceptance of a turn.
    ring.append(ring.build_acceptance())
    ring.refuse_before_sealing(records.RefusalReason.TIMEOUT)
    for _ in range(2):  # Version 3 counts neither as an automatic rollback.
        ring.review_checkpoint(ring.accept_attempts()[0], confirmed=True)
    turn_ids = ring.accept_attempts(12)
    ring.open_vote(release=True)
    ring.accept_attempts()
    ring.append(records.CheckpointsFlagged(checkpoint_ids=(turn_ids[0],)))
    accept_attempts_without(ring, ring.banks[0], 24)  # Drops its rolled-back turns.
    turn_id = ring.accept_attempts()[0]
    ring.open_vote(release=True)
    checkpoint = ring.state.checkpoints[turn_id]
    for bank in [bank for bank in ring.banks if bank != checkpoint.bank][:2]:
        verdict = ring.build_attestation(bank, False, checkpoint)
        ring.append(records.ObjectionRaised(verdict=verdict))
    accept_audit(ring)  # Although the review of its last turn is due.
    attempt = ring.open_vote()
    verdicts = ring.build_verdicts()
    ring.append(records.ReviewConcluded(attempt_id=attempt.id, confirmed=False, verdicts=verdicts))
    ring.apply_action(commands.SetLapCount(lap_count=2))
    ring.flag_checkpoint(ring.state.lineage[-3])  # Drops the turns after it.
    ring.apply_action(commands.SetLapCount(lap_count=12))
    turn_ids = ring.accept_attempts(6)
    ring.flag_checkpoint(turn_ids[1])
    ring.refuse_before_sealing(records.RefusalReason.DISCONNECTED)
    ring.open_vote()
    return ring


if __name__ == "__main__":
    ring_driver.DEFAULT_VALIDITY = timedelta(days=20 * 365)  # As long as the root certificate.
    write_ledger(build_history(), Path(sys.argv[1]))
