"""Writes a ledger, a run and its backup. Needs the released code: see ../README.md."""

import sys
from datetime import timedelta
from pathlib import Path

from version_2_ledger import ExpertHistoryBuilder, write_ledger
from version_3_ledger import accept_attempts_without, accept_audit
from version_3_run import write_run

from ringvet.protocol import commands, records
from tests import ring_driver

BACKUP = (
    "replica backup run-3-replicas/backup --config run-3-replicas/replicas/replica-0/replica.toml"
)


def build_history():
    """Use the rules that version 4 added, and end with owed turns and an open vote."""
    ring = ExpertHistoryBuilder(order="shuffled", rollback_horizon=32, lap_count=12)
    ring.accept_experts(ring.banks)
    ring.accept_attempts(4)
    ring.open_vote(release=True)
    ring.accept_attempts(2)
    accept_audit(ring)
    ring.refuse_before_sealing(records.RefusalReason.TIMEOUT)
    ring.review_checkpoint(ring.accept_attempts()[0], confirmed=True)
    ring.accept_attempts(4)
    ring.flag_checkpoint(ring.accept_attempts(release=True)[0])
    ring.accept_attempts(24)
    ring.apply_action(commands.FlagBanks(names=(ring.banks[-1],)))
    turn_ids = ring.accept_attempts(24)
    ring.flag_checkpoint(turn_ids[0])
    accept_attempts_without(ring, ring.banks[0], 32)
    assert ring.state.owed_laps
    ring.open_vote()
    return ring


if __name__ == "__main__":
    ring_driver.DEFAULT_VALIDITY = timedelta(days=20 * 365)  # As long as the root certificate.
    write_ledger(build_history(), Path(sys.argv[1]))
    write_run(Path(sys.argv[1]).absolute(), BACKUP)
