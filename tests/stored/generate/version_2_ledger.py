"""Writes a version 2 ledger without weights. Needs the released code: see ../README.md."""

import json
import lzma
import sys
from datetime import timedelta
from pathlib import Path

from ledgers import HistoryBuilder
from ringvet.storage.ledger_file import verify_ledger_file
from tests.expert_driver import ExpertDriver

from ringvet.protocol import commands, records
from tests import ring_driver


class ExpertHistoryBuilder(HistoryBuilder, ExpertDriver):
    pass


def build_history():
    """Close a release in every possible way, and end with one that awaits its verdicts."""
    ring = ExpertHistoryBuilder(order="shuffled", rollback_horizon=32)
    ring.accept_experts(ring.banks)
    turn_ids = ring.accept_attempts(4)
    ring.append(ring.build_opening(release=True))
    ring.append(ring.build_refusal(records.RefusalReason.INTERRUPTED))
    ring.accept_release()
    ring.review_checkpoint(turn_ids[-1], confirmed=True)
    turn_ids = ring.accept_attempts(3)
    ring.open_vote(release=True)
    ring.flag_checkpoint(turn_ids[-2])
    ring.accept_attempts(2)
    ring.refuse_by_vote(release=True)
    ring.open_vote(release=True)
    ring.apply_action(commands.ResetReference())
    ring.apply_action(commands.FlagBanks(names=(ring.banks[0],)))
    ring.accept_attempts(32)
    ring.accept_release()
    ring.accept_experts(ring.banks[1:2])
    ring.accept_attempts(2)
    ring.refuse_by_vote(release=True)
    ring.accept_attempts()
    ring.open_vote(release=True)
    return ring


def write_ledger(ring, output_directory):
    output_directory.mkdir(parents=True)
    path = output_directory / "ledger.jsonl"
    path.write_bytes(b"".join(entry.to_bytes() + b"\n" for entry in ring.entries))
    expected = {
        "verify_output": verify_ledger_file(path, None, None).splitlines()[:-1],
        "state": ring.state.model_dump(mode="json", exclude={"root_certificate", "checkpoints"}),
    }
    path.with_suffix(".json").write_text(json.dumps(expected) + "\n")
    path.with_suffix(".jsonl.xz").write_bytes(lzma.compress(path.read_bytes()))
    path.unlink()


if __name__ == "__main__":
    ring_driver.DEFAULT_VALIDITY = timedelta(days=20 * 365)  # As long as the root certificate.
    write_ledger(build_history(), Path(sys.argv[1]))
