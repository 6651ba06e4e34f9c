"""Writes version 1 ledgers without weights. Needs the released code: see ../README.md."""

import json
import lzma
import random
import sys
from contextlib import suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile

from ringvet.storage.ledger_file import summarize_ledger_file, verify_ledger_file
from tests.ring_driver import RingDriver, get_member

from ringvet.protocol import commands, records
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.validation import InvalidRecordError
from tests import ring_driver


class HistoryBuilder(RingDriver):
    """Has a committee of 3, so that 6 banks are enough for a panel and signatures are few."""

    def __init__(self, bank_count=6, **rules):
        self.epoch = 0
        super().__init__(bank_count, committee_size=3, minimum_panel_size=5, **rules)

    def build_entry(self, record, **overrides):
        return super().build_entry(record, epoch=self.epoch, **overrides)

    def apply_action(self, action):
        self.append(self.build_command(action))

    def flag_checkpoint(self, checkpoint_id):
        self.apply_action(commands.FlagCheckpoint(checkpoint_id=checkpoint_id))

    def find_checkpoint(self, turn_id):
        """Return the id of the newest checkpoint with the delta of turn_id."""
        checkpoints = self.state.checkpoints.values()
        return max(item.id for item in checkpoints if item.trained_attempt_id == turn_id)

    def finish_rollback(self):
        while find_required_attempt(self.state):
            self.accept_attempts()

    def accept_release(self):
        self.finish_rollback()
        return self.accept_attempts(release=True)[0]

    def refuse_by_vote(self, release=False):
        attempt = self.open_vote(release)
        if not attempt.panel:
            self.append(self.build_seating(panel=True))
        verdicts = self.build_verdicts(failing=attempt.verifiers)
        self.append(self.build_refusal(RefusalReason.PANEL_VOTE_FAILED, verdicts))

    def refuse_before_sealing(self, reason):
        self.append(self.build_opening())
        self.append(self.build_refusal(reason))

    def review_checkpoint(self, checkpoint_id, confirmed):
        checkpoint = self.state.checkpoints[checkpoint_id]
        banks = [bank for bank in self.banks if bank != checkpoint.bank]
        for bank in sorted(banks, key=lambda name: self.state.members[name].penalty)[:2]:
            verdict = self.build_attestation(bank, False, checkpoint)
            self.append(records.ObjectionRaised(verdict=verdict))
        attempt = self.open_vote()
        verdicts = self.build_verdicts(failing=attempt.panel if confirmed else ())
        self.append(
            records.ReviewConcluded(attempt_id=attempt.id, confirmed=confirmed, verdicts=verdicts)
        )


def build_finished_replay():
    ring = HistoryBuilder()
    turn_ids = ring.accept_attempts(12)
    ring.accept_release()
    ring.flag_checkpoint(turn_ids[1])
    ring.accept_release()
    ring.accept_attempts(2)
    return ring


def build_unfinished_replay():
    """End with an open, sealed replay and more in the queue."""
    ring = HistoryBuilder()
    turn_ids = ring.accept_attempts(2)
    ring.accept_release()
    turn_ids += ring.accept_attempts(10)
    ring.flag_checkpoint(turn_ids[2])
    ring.accept_attempts(4)
    ring.open_vote()
    return ring


def build_repeated_flags():
    ring = HistoryBuilder()
    turn_ids = ring.accept_attempts(10)
    ring.open_vote()
    ring.flag_checkpoint(turn_ids[4])  # Closes the open turn.
    ring.flag_checkpoint(turn_ids[6])  # Awaits its replay.
    ring.refuse_before_sealing(RefusalReason.INTERRUPTED)
    ring.accept_attempts()
    ring.open_vote()
    ring.flag_checkpoint(turn_ids[7])  # Is the source of the open replay.
    ring.refuse_by_vote()  # Discards the delta of turn_ids[8].
    older_id = ring.accept_release()
    ring.accept_attempts()
    ring.flag_checkpoint(ring.accept_release())
    ring.refuse_by_vote(release=True)
    ring.accept_release()
    ring.flag_checkpoint(older_id)
    ring.flag_checkpoint(turn_ids[0])  # Its parent is the initial checkpoint.
    ring.accept_attempts(3)
    ring.flag_checkpoint(ring.find_checkpoint(turn_ids[1]))  # Is a replay.
    ring.accept_release()
    return ring


def build_member_changes():
    ring = HistoryBuilder(7, order="shuffled", lap_count=2)
    turn_ids = ring.accept_attempts(3)
    ring.append(records.TurnSkipped(bank=ring.state.slots[0].bank))
    for reason in (RefusalReason.TIMEOUT, RefusalReason.NON_FINITE, RefusalReason.INTERRUPTED):
        ring.refuse_before_sealing(reason)
    ring.refuse_by_vote()
    ring.apply_action(commands.AdmitMember(certificate=get_member("bank-new").certificate))
    set_status = partial(commands.SetMemberStatus, name=ring.state.checkpoints[turn_ids[1]].bank)
    ring.apply_action(set_status(status="suspended"))
    ring.accept_attempts(2)
    ring.apply_action(set_status(status="active"))
    ring.apply_action(commands.PauseRing(reason="maintenance in Zürich"))
    ring.apply_action(commands.SetLapCount(lap_count=4))
    ring.apply_action(commands.ResumeRing())
    ring.accept_attempts(3)
    ring.epoch = 1
    ring.append(records.LedgerRecovered())
    ring.apply_action(set_status(status="removed"))
    ring.flag_checkpoint(turn_ids[0])  # The removed bank's delta is replayed.
    ring.accept_release()
    ring.apply_action(commands.RotateKey(certificate=get_member("bank-new", 1).certificate))
    return ring


def build_reviews():
    ring = HistoryBuilder(max_automatic_rollbacks_per_lap=1)
    turn_ids = ring.accept_attempts(5)
    ring.review_checkpoint(turn_ids[1], confirmed=False)
    ring.review_checkpoint(turn_ids[2], confirmed=True)
    ring.accept_release()
    turn_ids = ring.accept_attempts(4)
    ring.append(records.CheckpointsFlagged(checkpoint_ids=(turn_ids[0], turn_ids[2])))
    ring.append(records.RingPaused(reason="1 automatic rollback in this lap"))
    ring.apply_action(commands.ResumeRing())
    ring.accept_release()
    return ring


def build_flags_after_eviction():
    ring = HistoryBuilder(rollback_horizon=32)
    ring.accept_attempts(6)
    ring.accept_release()
    ring.accept_attempts(36)
    ring.accept_release()
    ring.flag_checkpoint(ring.state.lineage[14])  # The replays evict all but the newest ancestors.
    ring.accept_release()
    ring.accept_attempts(3)
    ring.flag_checkpoint(ring.state.lineage[1])  # The oldest that can be flagged.
    ring.accept_release()
    ring.accept_attempts(2)
    return ring


def build_random_history(seed):
    """Interleave flags, reviews and refusals, and omit each step that the fold refuses."""
    generator, ring = random.Random(seed), HistoryBuilder(order="shuffled", rollback_horizon=32)
    ring.accept_attempts(20)
    for _ in range(70):
        state, value = ring.state, generator.random()
        required_kind, _ = find_required_attempt(state) or (None, None)
        checkpoint_id = generator.choice([*state.lineage[-12:], *state.releases])
        with suppress(InvalidRecordError):
            if value < 0.08:
                ring.flag_checkpoint(checkpoint_id)
            elif value < 0.12 and state.replay_queue:
                ring.flag_checkpoint(generator.choice(state.replay_queue))
            elif value < 0.16 and state.window and required_kind in (None, AttemptKind.REPLAY):
                ring.review_checkpoint(state.window[-1], confirmed=generator.random() < 0.5)
            elif value < 0.22:
                ring.refuse_by_vote()
            else:
                ring.accept_attempts(release=value > 0.88)
    return ring


def describe_ledger(data):
    with NamedTemporaryFile() as file:
        (path := Path(file.name)).write_bytes(data)
        summary, output = summarize_ledger_file(path), verify_ledger_file(path, None, None)
    state = summary.state
    entry_count, turn_counts, _, head_hash, _ = output.splitlines()
    # Version 1 forgot all but two releases, and printed "none" once both of those were flagged.
    release_id = max(
        attempt.id
        for attempt in summary.attempts.values()
        if (attempt.kind, attempt.outcome) == ("release", "accepted") and not attempt.is_flagged
    )
    return {
        "verify_output": [entry_count, turn_counts, f"release: {release_id}", head_hash],
        "tip_id": state.tip.id,
        "lineage_turn_ids": sorted(summary.find_contributing_turns(state.tip.id)),
        "queued_turn_ids": [
            state.checkpoints[item].trained_attempt_id for item in state.replay_queue
        ],
        "member_statuses": {name: member.status for name, member in state.members.items()},
    }


def write_ledgers(output_directory):
    builders = {
        "finished-replay": build_finished_replay,
        "unfinished-replay": build_unfinished_replay,
        "repeated-flags": build_repeated_flags,
        "member-changes": build_member_changes,
        "reviews": build_reviews,
        "flags-after-eviction": build_flags_after_eviction,
        **{f"random-{seed}": partial(build_random_history, seed) for seed in range(3)},
    }
    output_directory.mkdir(parents=True)
    for name, build_history in builders.items():
        data = b"".join(entry.to_bytes() + b"\n" for entry in build_history().entries)
        (output_directory / f"{name}.jsonl.xz").write_bytes(lzma.compress(data))
        (output_directory / f"{name}.json").write_text(json.dumps(describe_ledger(data)) + "\n")


if __name__ == "__main__":
    ring_driver.DEFAULT_VALIDITY = timedelta(days=20 * 365)  # As long as the root certificate.
    write_ledgers(Path(sys.argv[1]) / "ledgers")
