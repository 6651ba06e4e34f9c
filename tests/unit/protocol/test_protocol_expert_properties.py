"""Interleaves experts, releases and flags, and compares the fold with two separate models."""

from contextlib import suppress

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from ringvet.bench.history.expert_event_checks import is_valid_list
from ringvet.bench.history.expert_ledger_checks import check_expert_records
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.protocol import commands
from ringvet.protocol.experts import decisions
from ringvet.protocol.ledger import LedgerEntry, fold_entry, fold_ledger, parse_snapshot
from ringvet.protocol.validation import InvalidRecordError
from tests.support.expert_driver import ExpertDriver

INDEX = st.integers(0, 99)
INDICES = st.sets(INDEX, min_size=1, max_size=4)


class ExpertMachine(RuleBasedStateMachine):
    @initialize(bank_count=st.sampled_from([2, 3, 6]), lap_count=st.sampled_from([1, None]))
    def start_run(self, bank_count, lap_count):
        self.ring = ExpertDriver(bank_count, lap_count=lap_count)
        self.state, self.accepted, self.observations = self.ring.state, {}, []
        self.digests, self.withdrawn = {bank: set() for bank in self.ring.banks}, set()

    def select_banks(self, indices):
        return sorted({self.ring.banks[index % len(self.ring.banks)] for index in indices})

    def try_action(self, action):
        with suppress(InvalidRecordError):
            self.ring.append(self.ring.build_command(action))
            return True
        return False

    @rule(
        indices=INDICES,
        fields=st.sampled_from([{}, {"digest": None, "byte_count": 0}, {"byte_count": 1 << 30}]),
    )
    def submit_experts(self, indices, fields):
        record = self.ring.build_submissions(self.select_banks(indices), **fields)
        with suppress(InvalidRecordError):
            self.ring.append(record)
            for submission in record.submissions:
                self.digests[submission.signer].add(submission.digest)

    @rule()
    def open_review(self):
        if not self.state.expert_review and decisions.list_pending_experts(self.state):
            self.ring.append(self.ring.build_review_opening())

    @precondition(lambda self: self.state.expert_review)
    @rule(failing=st.sets(INDEX, max_size=4), silent=st.sets(INDEX, max_size=3))
    def close_review(self, failing, silent):
        review = self.state.expert_review
        failing, silent = self.select_banks(failing), self.select_banks(silent)
        self.ring.append(self.ring.build_review_closing(failing, silent))
        for expert in review.experts:
            verifiers = set(review.panel) - {expert.bank}
            passing = set(filter(self.state.is_active, verifiers)) - {*failing, *silent}
            if 2 * len(passing) > len(verifiers) and self.state.is_active(expert.bank):
                self.accepted[expert.bank] = expert.digest

    @rule(indices=INDICES)
    def publish_experts(self, indices):
        self.submit_experts(indices, {})
        self.open_review()
        if self.state.expert_review:
            self.close_review((), ())

    @rule(turn_count=st.integers(1, 3))
    def release_turns(self, turn_count):
        self.ring.accept_attempts(turn_count)
        while self.state.count_retraining_turns():
            self.ring.accept_attempts()
        (release_id,) = self.ring.accept_attempts(release=True)
        assert self.state.list_experts(release_id) == self.accepted

    @rule(index=INDEX)
    def flag_checkpoint(self, index):
        ids = list(self.state.checkpoints)
        self.try_action(commands.FlagCheckpoint(checkpoint_id=ids[-1 - index % len(ids)]))

    @rule(index=INDEX)
    def flag_bank(self, index):
        (bank,) = self.select_banks([index])
        if self.try_action(commands.FlagBanks(names=(bank,))):
            self.accepted.pop(bank, None)
            self.withdrawn |= self.digests[bank]

    @rule(index=INDEX, status=st.sampled_from(["active", "suspended"]))
    def change_membership(self, index, status):
        self.try_action(commands.SetMemberStatus(name=self.select_banks([index])[0], status=status))

    @invariant()
    def check_experts(self):
        state, servable = self.state, decisions.list_servable_experts(self.state)
        assert state.list_experts() == self.accepted
        assert not servable & self.withdrawn
        for release_id in (*state.releases, None):
            assert servable.issuperset(state.list_experts(release_id).values())
        durable = decisions.list_durable_experts(state)
        assert all(len(durable & digests) <= 4 for digests in self.digests.values())
        listed = state.list_experts(state.release and state.release.id)
        self.observations.append((state.length, listed, servable))

    def teardown(self):
        if not hasattr(self, "ring"):
            return
        documents = self.ring.parse_entries()
        assert list(check_expert_records(documents)) == []
        model = LedgerModel(documents[0])
        for document in documents:
            model.apply_entry(document)
        for length, listed, servable in self.observations:
            assert is_valid_list(listed, model.views[length].experts)
            assert servable <= model.views[length].experts.served_digests
        entries = [LedgerEntry.from_bytes(entry.to_bytes()) for entry in self.ring.entries]
        middle = len(entries) // 2 + 1
        state = parse_snapshot(fold_ledger(entries[:middle]).model_dump_json())
        for entry in entries[middle:]:
            state = fold_entry(state, entry)
        assert state.model_dump_json() == self.state.model_dump_json()


TestExpertPromises = ExpertMachine.TestCase
TestExpertPromises.settings = settings(
    max_examples=50,
    stateful_step_count=30,
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
