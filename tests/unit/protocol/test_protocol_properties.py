"""Drives the fold with arbitrary records, and checks P1 to P4 against a separate model."""

from itertools import product

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from ringvet.protocol import commands, records
from ringvet.protocol.ledger import LedgerEntry, fold_entry, fold_ledger
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.state import RingState
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import REPLICAS, RingDriver, create_digest

WINDOW_SIZE = 3
INDICES = st.integers(0, 1000)
INDEX_SETS = st.sets(st.integers(0, 11), max_size=5)


def select_item(items, index):
    return list(items)[index % len(items)]


class RingMachine(RuleBasedStateMachine):
    @initialize(
        bank_count=st.sampled_from([3, 8, 12]), order=st.sampled_from(["fixed", "shuffled"])
    )
    def start_run(self, bank_count, order):
        self.ring = RingDriver(bank_count, order=order, window_size=WINDOW_SIZE)
        self.parents, self.releases, self.flagged, self.pruned = {0: None}, set(), set(), set()
        self.turns, self.restores, self.removed_turns = {}, set(), set()
        self.release_turn_ids = {}

    @property
    def attempt(self):
        return self.ring.attempt

    def try_append(self, record):
        """Return whether the fold took record. A refused record must change nothing."""
        before = self.ring.state.model_dump_json()
        try:
            self.ring.append(record)
        except InvalidRecordError:
            assert self.ring.state.model_dump_json() == before
            return False
        return True

    def flag_descendants(self, checkpoint_id):
        subtree = {checkpoint_id}
        for child, parent in self.parents.items():
            if parent in subtree:
                subtree.add(child)
        self.flagged |= subtree

    def find_tip(self):
        return max(self.parents.keys() - self.flagged - self.releases)

    @precondition(lambda self: not self.ring.state.attempt)
    @rule(
        release=st.booleans(), parent_index=st.none() | INDICES, kind=st.sampled_from(AttemptKind)
    )
    def open_attempt(self, release, parent_index, kind):
        record = self.ring.build_opening(release and self.ring.state.tip.height > 0)
        if parent_index is not None:
            parent_id = select_item(self.parents, parent_index)
            record = record.model_copy(update={"parent_id": parent_id, "kind": kind})
        if self.try_append(record) and record.kind is not AttemptKind.REVIEW:
            # P3: the base is the newest clean checkpoint, and a pruned one is vetted again first.
            assert record.parent_id == self.find_tip()
            assert (record.parent_id in self.pruned) == (record.kind is AttemptKind.RESTORE)
            if record.kind is AttemptKind.RELEASE:
                state = self.ring.state
                turn_ids = {bank: state.list_lineage_turns(bank) for bank in self.ring.banks}
                self.release_turn_ids[state.audit.id] = turn_ids

    @precondition(lambda self: self.ring.state.tip.height and not self.attempt)
    @rule()
    def open_release(self):
        self.open_attempt(True, None, None)

    @precondition(lambda self: self.ring.state.audit)
    @rule(reason=st.none() | st.sampled_from(RefusalReason), failing=INDEX_SETS)
    def advance_audit(self, reason, failing):
        """No record of an audit touches the turns."""
        fields = {"attempt", "slots", "lineage", "window", "members"}
        before = self.ring.state.model_dump(include=fields)
        with self.ring.select_audit():
            if not self.attempt.verifiers:
                self.seal_and_assign_verifiers(set())
            elif reason:
                self.propose_refusal(reason, failing)
            else:
                self.accept(self.ring.build_acceptance())
        assert self.ring.state.model_dump(include=fields) == before

    @precondition(lambda self: self.attempt and not self.attempt.verifiers)
    @rule(unavailable=INDEX_SETS)
    def seal_and_assign_verifiers(self, unavailable):
        if self.attempt.candidate or self.try_append(self.ring.build_sealing()):
            self.assign_verifiers(panel=False, unavailable=unavailable)

    @precondition(lambda self: self.attempt and self.attempt.candidate)
    @rule(panel=st.booleans(), unavailable=INDEX_SETS)
    def assign_verifiers(self, panel, unavailable):
        banks = sorted({select_item(self.ring.banks, index) for index in unavailable})
        self.try_append(self.ring.build_verifier_selection(panel, banks))

    @precondition(lambda self: self.attempt and self.attempt.verifiers)
    @rule(
        failing=INDEX_SETS,
        silent=INDEX_SETS,
        outsiders=st.lists(INDICES, max_size=1),
        replicas=st.lists(st.sampled_from(REPLICAS), max_size=3),
        check_passed=st.booleans(),
    )
    def propose_acceptance(self, failing, silent, outsiders, replicas, check_passed):
        ring, verifiers = self.ring, self.attempt.verifiers
        verdicts = ring.build_verdicts(
            {select_item(verifiers, index) for index in failing},
            {select_item(verifiers, index) for index in silent},
        )
        verdicts += tuple(ring.build_attestation(select_item(ring.banks, i)) for i in outsiders)
        receipts = tuple(ring.build_attestation(name, check_passed) for name in replicas)
        self.accept(ring.build_acceptance(verdicts, receipts))

    def accept(self, record):
        attempt = self.attempt
        if not self.try_append(record):
            return
        # P1: a majority of distinct replicas stored it.
        assert len({item.signer for item in record.receipts if item.assessment.passed}) >= 2
        # P4: a majority of all seats passed it, the next bank voted, and the author had no seat.
        verifiers = attempt.panel or attempt.committee
        passing = {item.signer for item in record.verdicts if item.assessment.passed}
        assert 2 * len(passing & set(verifiers)) > len(verifiers)
        assert set(attempt.committee[:1]) <= {item.signer for item in record.verdicts}
        assert attempt.opening.bank not in attempt.verifiers
        assert 0 <= record.anomaly < 1
        self.parents[attempt.id] = attempt.opening.parent_id
        self.pruned.add(record.pruned_id)
        if attempt.opening.kind is AttemptKind.RELEASE:
            self.releases.add(attempt.id)
        if attempt.opening.kind is AttemptKind.RESTORE:
            self.restores.add(attempt.id)
        if attempt.opening.lap:
            self.turns[attempt.id] = attempt.opening.lap, attempt.opening.bank

    @rule(count=st.integers(1, 4))
    def run_honest_attempts(self, count):
        for _ in range(count):
            if not self.ring.state.attempt:
                self.open_attempt(False, None, None)
            if self.attempt and not self.attempt.verifiers:
                self.seal_and_assign_verifiers(set())
            if self.attempt and self.attempt.verifiers:
                self.accept(self.ring.build_acceptance())

    @precondition(lambda self: self.attempt)
    @rule(reason=st.sampled_from(RefusalReason), failing=INDEX_SETS)
    def propose_refusal(self, reason, failing):
        attempt, window = self.attempt, list(self.ring.state.window)
        verifiers = attempt.verifiers
        verdicts = self.ring.build_verdicts(
            {select_item(verifiers, i) for i in failing if verifiers}
        )
        if self.try_append(self.ring.build_refusal(reason, verdicts)):
            assert self.ring.state.window == window
            if reason in records.VOTE_REASONS:
                assert 2 * len(failing) >= len(attempt.panel or attempt.committee)
            if attempt.slot and reason in records.RETRIED_REASONS:
                is_active = self.ring.state.is_active(attempt.slot.bank)
                assert not is_active or self.ring.state.slots[0] == attempt.slot

    @rule(index=INDICES, by_operator=st.booleans())
    def propose_flag(self, index, by_operator):
        checkpoint_id = select_item(self.parents, index)
        record = records.CheckpointsFlagged(checkpoint_ids=(checkpoint_id,))
        if by_operator:
            record = self.ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id))
        while checkpoint_id in self.restores:
            checkpoint_id = self.parents[checkpoint_id]
        turn = self.turns.get(checkpoint_id)
        expected_turns = set(self.list_turns()) - {turn}
        planned_lap = self.ring.state.planned_lap
        is_removed = turn in self.removed_turns if turn else checkpoint_id in self.flagged
        if not self.try_append(record):
            # A turn that was only rolled back can still be flagged.
            assert is_removed or checkpoint_id == 0 or not by_operator
            return
        self.flag_descendants(checkpoint_id)
        for other_id in (item for item, other in self.turns.items() if other == turn):
            self.flag_descendants(other_id)
        self.removed_turns.add(turn)
        self.check_turns_after_flag(record, expected_turns, planned_lap)

    def check_turns_after_flag(self, flag_record, expected_turns, earlier_planned_lap):
        """No turn is lost or gained, except that a lap which is planned again has every bank."""
        state, entries = self.ring.state, self.ring.entries
        flag_index = max(entry.index for entry in entries if entry.record == flag_record)
        new_laps = [entry.record.lap for entry in entries[flag_index + 1 :]]
        rewound_lap = state.planned_lap - len(new_laps)
        kept_laps = [self.turns[item][0] for item in state.lineage if item in self.turns]
        assert max(kept_laps, default=0) <= rewound_lap <= earlier_planned_lap
        expected_turns = {turn for turn in expected_turns if turn[0] <= rewound_lap}
        expected_turns |= set(product(new_laps, filter(state.is_active, self.ring.banks)))
        assert set(self.list_turns()) == expected_turns - self.removed_turns

    def list_turns(self):
        """Return the active banks' turns that are in the lineage, open or queued."""
        state = self.ring.state
        turns = [self.turns[item] for item in state.lineage if item in self.turns]
        turns += [slot.turn for slot in state.list_pending_slots()]
        return [(lap, bank) for lap, bank in turns if state.is_active(bank)]

    @rule(index=INDICES, status=st.sampled_from(["active", "suspended", "removed"]))
    def change_membership(self, index, status):
        action = commands.SetMemberStatus(name=select_item(self.ring.banks, index), status=status)
        self.try_append(self.ring.build_command(action))

    @rule(index=INDICES)
    def append_old_record_again(self, index):
        record = select_item(self.ring.entries, index).record
        if isinstance(record, records.LapPlanned):
            # Only a rollback makes a lap due for a second time.
            is_due = record.lap == self.ring.state.planned_lap + 1
            assert self.try_append(record) == is_due
            assert self.flagged or not is_due
        elif not isinstance(record, records.AttemptOpened | records.CheckpointsFlagged):
            is_reassigning = isinstance(record, records.VerifiersSelected)
            assert not self.try_append(record) or is_reassigning

    @rule(index=INDICES, forged_hash=st.booleans())
    def propose_fork(self, index, forged_hash):
        # P2: an entry fits at the head and nowhere else.
        old_entry = select_item(self.ring.entries, index)
        overrides = {"index": old_entry.index, "previous_hash": old_entry.previous_hash}
        if forged_hash:
            overrides = {"previous_hash": create_digest(index)}
        record = self.ring.build_command(commands.ResumeRing())
        try:
            self.ring.append_entry(self.ring.build_entry(record, **overrides))
        except InvalidRecordError:
            return
        raise AssertionError("the fold accepted a fork")

    @invariant()
    def check_lineage_and_serving(self):
        state = self.ring.state
        expected, checkpoint_id = [], self.find_tip()
        while checkpoint_id is not None:
            expected.insert(0, checkpoint_id)
            checkpoint_id = self.parents[checkpoint_id]
        assert state.lineage == expected
        assert state.checkpoints.keys() == self.parents.keys()
        assert len(state.window) <= WINDOW_SIZE
        assert not any(map(state.is_servable, self.flagged | self.pruned))
        assert state.releases == sorted(self.releases - self.flagged)[-2:]
        turns = {self.turns[item] for item in state.lineage if item in self.turns}
        assert not self.removed_turns & (turns | {slot.turn for slot in state.slots})
        assert len(set(self.list_turns())) == len(self.list_turns())

    @invariant()
    def check_releases(self):
        state = self.ring.state
        assert not state.audit or state.audit.opening.parent_id not in self.flagged
        servable_ids = {checkpoint.id for checkpoint in state.list_servable_checkpoints()}
        assert not servable_ids & (self.flagged | self.pruned)
        # P6: later turns do not change which end layers belong to a pending or served release.
        for release_id in servable_ids & self.release_turn_ids.keys():
            for bank, turn_ids in self.release_turn_ids[release_id].items():
                assert state.list_lineage_turns(bank, release_id) == turn_ids

    def teardown(self):
        # P2: an observer that starts from the stored bytes, or from a snapshot, agrees.
        if not hasattr(self, "ring"):
            return
        entries = [LedgerEntry.from_bytes(entry.to_bytes()) for entry in self.ring.entries]
        middle = len(entries) // 2 + 1
        state = RingState.model_validate_json(fold_ledger(entries[:middle]).model_dump_json())
        for entry in entries[middle:]:
            state = fold_entry(state, entry)
        assert state.model_dump() == self.ring.state.model_dump()


TestRingPromises = RingMachine.TestCase
TestRingPromises.settings = settings(
    max_examples=60,
    stateful_step_count=50,
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
