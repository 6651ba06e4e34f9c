"""When the leader of a continuous ring starts a lap, and what it plans for each turn."""

import asyncio
from collections import Counter
from math import inf
from types import SimpleNamespace

import pytest

from ringvet.model.schedule import TrainingConfig, TurnPlan, is_plan_permitted
from ringvet.protocol.commands import FlagCheckpoint, SetMemberStatus
from ringvet.protocol.decisions import AUDIT_RETRY_TURNS, is_release_due
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader import lap_starter
from ringvet.replica.leader.next_record import Advice, choose_next_record
from ringvet.replica.row_claims import RowClaim
from ringvet.vetting.evidence import History
from tests.support.continuous import create_idle_ring, finish_laps, import_rows
from tests.support.ring_driver import RingDriver, create_digest

INTERVAL_SECONDS, GATHERING_SECONDS = 1000.0, lap_starter.MAX_GATHERING_SECONDS


class IdleLeader:
    """A LapStarter with a clock and claims that the test sets."""

    def __init__(self, monkeypatch):
        self.ring, self.now = create_idle_ring(6, lap_interval_seconds=INTERVAL_SECONDS), 0.0
        self.claims = dict.fromkeys(self.ring.banks, RowClaim(500, {1: 500}))
        monkeypatch.setattr(lap_starter, "monotonic", lambda: self.now)
        monkeypatch.setattr(lap_starter, "time", lambda: self.now)
        self.replace_leader()

    def replace_leader(self):
        sessions = SimpleNamespace(is_alive=self.claims.__contains__, get_row_claim=self.claims.get)
        self.starter = lap_starter.LapStarter(
            SimpleNamespace(
                state=self.ring.state,
                sessions=sessions,
                draw_lap_seed=create_digest,
                append=self._append,
            )
        )

    async def _append(self, record):
        self.ring.append_entry(self.ring.build_entry(record, unix_seconds=self.now))

    def claim_rows(self, banks):
        for bank in banks:
            self.ring.data_revisions[bank] += 1
            self.claims[bank] = RowClaim(500, {self.ring.data_revisions[bank]: 10})

    def find_start_time(self):
        lap = self.starter.schedule_lap()
        return lap.start_time if lap else inf

    def train_lap(self):
        asyncio.run(self.starter.start_lap(self.starter.schedule_lap().claimants))
        return [attempt.slot.bank for attempt in finish_laps(self.ring)]


@pytest.fixture
def leader(monkeypatch):
    return IdleLeader(monkeypatch)


def test_no_lap_is_due_for_trained_dead_or_empty_banks(leader):
    dead_bank, empty_bank, *_ = leader.ring.banks
    leader.claim_rows([dead_bank])
    del leader.claims[dead_bank]
    leader.claims[empty_bank] = RowClaim(0, {2: 10})

    assert leader.find_start_time() == inf


def test_first_claim_waits_briefly_for_others_and_ends_with_its_turn(leader):
    leader.claim_rows(leader.ring.banks[:1])
    assert leader.find_start_time() == GATHERING_SECONDS
    leader.now = 5.0
    leader.claim_rows(leader.ring.banks[1:2])
    assert leader.find_start_time() == 5 + GATHERING_SECONDS
    leader.now = 10.0
    leader.claim_rows(leader.ring.banks[1:2])
    assert leader.find_start_time() == 5 + GATHERING_SECONDS

    leader.train_lap()

    assert leader.find_start_time() == inf


@pytest.mark.parametrize(
    ("claimant_count", "start_time"), [(3, INTERVAL_SECONDS), (4, 60 + GATHERING_SECONDS), (6, 60)]
)
def test_only_a_majority_starts_a_lap_within_the_interval(leader, claimant_count, start_time):
    leader.claim_rows(leader.ring.banks[:1])
    leader.train_lap()
    leader.now = 60.0
    leader.claim_rows(leader.ring.banks[:claimant_count])

    assert leader.find_start_time() == start_time


def test_bank_that_always_claims_has_no_more_claimed_turns_than_daily_importers(leader):
    greedy_bank, *daily_banks = leader.ring.banks[:5]
    for index in range(12):
        leader.now = index * INTERVAL_SECONDS
        leader.claim_rows([greedy_bank, daily_banks[index % 4]])
        leader.train_lap()

    records = (entry.record for entry in leader.ring.entries)
    counts = Counter(bank for record in records for bank in getattr(record, "claimants", ()))
    assert counts == dict.fromkeys([greedy_bank, *daily_banks], 3)


def test_lone_bank_that_claims_again_gets_its_turn_in_the_end(leader):
    leader.claim_rows(banks := leader.ring.banks[:1])
    leader.train_lap()
    leader.claim_rows(banks)

    assert leader.starter.schedule_lap() == (banks, 3.5 * INTERVAL_SECONDS)


@pytest.mark.parametrize(
    ("batch_row_counts", "step_count", "trained_revision"),
    [
        ({1: 9000}, 16, None),
        ({1: 9000, 2: 10}, 16, 1),
        ({1: 9000, 2: 1000, 3: 1000}, 40, 1),
        ({1: 9000, 2: 2**63}, 64, 1),
        ({2: 10}, 64, 1),
    ],
)
def test_turn_length_follows_the_new_rows_within_the_charters_range(
    batch_row_counts, step_count, trained_revision
):
    ring = create_idle_ring(4)
    import_rows(ring, ring.banks)
    training = TrainingConfig(min_step_count=16, max_step_count=64, batch_row_count=100)
    advice = Advice(History((), b"", 4, None, 4), b"", (), None)
    claim = RowClaim(11_000, batch_row_counts)

    opening = choose_next_record(ring.state, advice, training, Timeouts(), claim)

    plan = TurnPlan.model_validate_json(opening.plan)
    assert (plan.step_count, plan.trained_revision) == (step_count, trained_revision)
    assert is_plan_permitted(training, plan)
    assert plan.end_layer_learning_rate == 0


def test_end_layers_train_in_the_first_laps_and_in_a_new_banks_first_turn():
    first_ring, later_ring = (RingDriver(4, lap_count=n, is_continuous=True) for n in (2, 1))
    first_ring.data_revisions = dict.fromkeys(first_ring.banks, 1)
    first_ring.accept_attempts(4)
    later_ring.data_revisions = dict.fromkeys(later_ring.banks, 1)
    new_bank = later_ring.banks[0]
    later_ring.append(later_ring.build_command(SetMemberStatus(name=new_bank, status="suspended")))
    finish_laps(later_ring)
    later_ring.append(later_ring.build_command(SetMemberStatus(name=new_bank, status="active")))
    import_rows(later_ring, later_ring.banks)
    assert later_ring.state.slots[0].bank == new_bank
    advice, training = Advice(History((), b"", 4, None, 4), b"", (), None), TrainingConfig()

    for ring in (first_ring, later_ring):
        opening = choose_next_record(ring.state, advice, training, Timeouts(), RowClaim(9, {1: 9}))
        assert TurnPlan.model_validate_json(opening.plan).end_layer_learning_rate > 0


@pytest.mark.parametrize("lap_count", [1, 3, 5])
def test_end_layers_stay_frozen_in_the_laps_that_a_rollback_repeats(lap_count):
    """A rollback of 3 laps or more also removes every kept revision of a bank's rows."""
    ring, attempts = create_idle_ring(4, order="fixed"), []
    for _ in range(lap_count):
        import_rows(ring, ring.banks)
        attempts += finish_laps(ring)
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=attempts[1].id)))
    advice, rates = Advice(History((), b"", 4, None, 4), b"", (), None), []

    while ring.state.list_pending_slots():
        claim = RowClaim(9, {1: 9})
        opening = choose_next_record(ring.state, advice, TrainingConfig(), Timeouts(), claim)
        if opening.kind == "train":
            rates.append(TurnPlan.model_validate_json(opening.plan).end_layer_learning_rate)
        ring.accept_attempts()

    assert len(rates) >= 2 * min(lap_count, 3)
    assert set(rates) == {0}


def test_elapsed_release_interval_makes_a_release_due_once_some_turns_are_new():
    ring = create_idle_ring()
    import_rows(ring, ring.banks)
    ring.accept_attempts(AUDIT_RETRY_TURNS - 1)
    assert not is_release_due(ring.state, is_late=True)

    ring.accept_attempts()

    assert is_release_due(ring.state, is_late=True)
    assert not is_release_due(ring.state)


@pytest.mark.parametrize(("bank_index", "interval_count"), [(0, 3.5), (1, 1)])
def test_new_leader_keeps_the_intervals(leader, bank_index, interval_count):
    leader.claim_rows(leader.ring.banks[:1])
    leader.train_lap()
    leader.now += 100

    leader.replace_leader()
    leader.claim_rows([leader.ring.banks[bank_index]])

    assert leader.find_start_time() == interval_count * INTERVAL_SECONDS


def test_earlier_leader_whose_clock_was_ahead_delays_a_lap_by_at_most_one_interval(leader):
    leader.now = 1e9
    leader.claim_rows(leader.ring.banks[:1])
    leader.train_lap()
    leader.now = 0.0

    leader.replace_leader()
    leader.claim_rows(leader.ring.banks[1:2])

    assert leader.find_start_time() == INTERVAL_SECONDS
