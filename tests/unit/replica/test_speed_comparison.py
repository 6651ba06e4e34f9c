"""Only a slower leader is replaced, and no sequence of times makes leadership flap."""

import asyncio
from contextlib import suppress
from functools import partial
from itertools import cycle, islice
from math import inf
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from torch import nn

from ringvet.ledger.etcd_client import Term
from ringvet.model.config import MODEL_PRESETS, ModelConfig
from ringvet.model.factory import ModelFactory
from ringvet.model.schedule import TrainingConfig
from ringvet.model.sessions import BackboneTrainer
from ringvet.model.weights import create_initial_weights
from ringvet.replica import step_probe
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.recovery.admission import PeerStatus, Severity
from ringvet.replica.recovery.speed import SAMPLE_COUNT, SpeedComparison
from ringvet.replica.step_probe import STEP_COUNT, StepProbe, is_probe_useful
from ringvet.vetting.policies import create_policy
from tests.support.vetting_policy import SETTINGS

TERM = Term(replica="leader", nonce="0")
TURN_SECONDS = 10
SLOW_LEADER = [PeerStatus(name="leader", term=TERM, step_seconds=0.2)]


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0)
    monkeypatch.setattr("ringvet.replica.recovery.speed.monotonic", lambda: clock.seconds)
    return clock


def create_comparison(samples, vote_samples=()):
    speed = SpeedComparison()
    for is_leading, items in ((False, samples), (True, vote_samples)):
        for seconds in items:
            speed.add_sample(seconds, is_leading)
    return speed


def count_samples_until_takeover(speed, peers, samples, severity=Severity.NONE):
    for count, seconds in enumerate(islice(cycle(samples), 100)):
        if speed.may_replace(peers[0].term, lambda: severity, peers):
            return count
        speed.add_sample(seconds, is_leading=False)
    return None


@pytest.mark.parametrize(
    ("samples", "leader_seconds", "severity", "expected_count"),
    [
        ([0.1], 0.11, Severity.NONE, SAMPLE_COUNT),
        ([0.1, 9, 0.1], 0.11, Severity.NONE, SAMPLE_COUNT),
        ([0.1], 0.104, Severity.NONE, None),
        ([0.01, 0.2], 0.2, Severity.NONE, None),
        ([0.001], 0.02, Severity.NONE, None),
        ([0.1], None, Severity.NONE, None),
        ([0.1], 9, Severity.NO_EXPERTS, None),
    ],
)
def test_takeover_needs_a_sustained_difference(samples, leader_seconds, severity, expected_count):
    speed = create_comparison(islice(cycle(samples), SAMPLE_COUNT))
    peers = [
        PeerStatus(name="leader", term=TERM, step_seconds=leader_seconds),
        PeerStatus(name="other", step_seconds=9),
    ]

    assert count_samples_until_takeover(speed, peers, samples, severity) == expected_count


def test_slowdown_of_every_machine_causes_no_takeover():
    speed = create_comparison([0.1] * SAMPLE_COUNT)

    assert count_samples_until_takeover(speed, SLOW_LEADER, [0.2]) is None


def test_follower_leaves_a_slow_leader_to_a_faster_follower_at_first():
    speed = create_comparison([0.1] * SAMPLE_COUNT)
    peers = [*SLOW_LEADER, PeerStatus(name="other", step_seconds=0.09)]

    assert count_samples_until_takeover(speed, peers, [0.1]) == 2 * SAMPLE_COUNT


def test_takeover_waits_for_the_seal_and_restarts_with_each_term():
    speed = create_comparison([0.1] * SAMPLE_COUNT)
    speed.is_between_turns = lambda: False
    assert count_samples_until_takeover(speed, SLOW_LEADER, [0.1]) is None
    speed.is_between_turns = lambda: True
    term = Term(replica="leader", nonce="1")
    peers = [PeerStatus(name="leader", term=term, step_seconds=0.2)]

    assert count_samples_until_takeover(speed, peers, [0.1]) == SAMPLE_COUNT


@pytest.mark.parametrize(
    ("vote_samples", "expected_seconds"),
    [([0.13] * 3, 0.1), ([0.13, 9, 9], 0.1), ([9, 9], 0.1), ([0.28] * 3, 0.2), ([0.08], 0.08)],
)
def test_vote_samples_only_bound_the_time_from_an_idle_machine(vote_samples, expected_seconds):
    speed = create_comparison([0.1] * SAMPLE_COUNT, vote_samples)

    assert speed.get_step_seconds() == pytest.approx(expected_seconds)


@pytest.mark.parametrize(
    ("peer", "expected"),
    [
        (PeerStatus(name="other", step_seconds=0.19), True),
        (PeerStatus(name="other", step_seconds=0.2), False),
        (PeerStatus(name="other"), False),
        (PeerStatus(name="other", step_seconds=0.1, severity=Severity.NO_TURNS), False),
        (PeerStatus(name="leader", step_seconds=0.1), False),
    ],
)
def test_slow_follower_leaves_a_failover_to_a_faster_one_for_a_second(clock, peer, expected):
    speed = create_comparison([0.2] * SAMPLE_COUNT)

    assert speed.is_claim_deferred(TERM, [peer]) is expected
    clock.seconds += 1
    assert not speed.is_claim_deferred(TERM, [peer])


def simulate_takeovers(clock, draw_sample, duration_seconds):
    """Return the (seconds, replica) of each takeover from replica a, with the probes' intervals."""
    speeds = {
        name: create_comparison([draw_sample(name, False) for _ in range(SAMPLE_COUNT)])
        for name in "abc"
    }
    term, probed_at, takeovers = Term(replica="a", nonce="0"), dict.fromkeys(speeds, -inf), []
    for now in range(1, duration_seconds, 2):
        clock.seconds, is_voting = now, now % TURN_SECONDS == TURN_SECONDS - 1
        for name, speed in speeds.items():
            is_leading, interval_seconds = name == term.replica, step_probe.PROBE_INTERVAL_SECONDS
            if speed.is_sample_needed(is_leading):
                interval_seconds = step_probe.MIN_PROBE_INTERVAL_SECONDS
            if is_leading == is_voting and now >= probed_at[name] + interval_seconds:
                speed.add_sample(draw_sample(name, is_leading), is_leading)
                probed_at[name] = now
        statuses = [
            SimpleNamespace(
                name=name,
                term=term if name == term.replica else None,
                step_seconds=speed.get_step_seconds(),
                severity=Severity.NONE,
            )
            for name, speed in speeds.items()
        ]
        for name in sorted(speeds.keys() - {term.replica}):
            speeds[name].is_between_turns = partial(bool, is_voting)
            peers = [item for item in statuses if item.name != name]
            if speeds[name].may_replace(term, lambda: Severity.NONE, peers):
                term = Term(replica=name, nonce=str(now))
                takeovers.append((now, name))
                break
    return takeovers


@pytest.mark.parametrize(
    ("turn_seconds", "expected_leaders"),
    [((12.5, 10.8, 9.7), ["c"]), ((10.8, 9.7, 12.5), ["b"]), ((9.7, 10.8, 12.5), [])],
)
def test_fastest_replica_leads_within_a_minute_and_stays(clock, turn_seconds, expected_leaders):
    random = Random(0)

    def draw_sample(name, is_leading):
        seconds = 0.006 * turn_seconds["abc".index(name)] * random.lognormvariate(0, 0.03)
        outlier_factor = random.uniform(1.3, 5) if random.random() < 0.08 else 1
        return seconds * outlier_factor * (random.uniform(1, 1.5) if is_leading else 1)

    takeovers = simulate_takeovers(clock, draw_sample, 3600)

    assert [name for _, name in takeovers] == expected_leaders
    assert all(seconds < 60 for seconds, _ in takeovers)


def test_takeovers_become_rare_if_leading_makes_any_replica_slow(clock):
    takeovers = simulate_takeovers(clock, lambda _, is_leading: 1.0 if is_leading else 0.1, 86_400)

    assert takeovers[0][0] < 90
    assert len([seconds for seconds, _ in takeovers if seconds >= 43_200]) <= 5


def test_each_claim_extends_the_backoff_until_a_day_without_one(clock):
    """The fastest replica loses each of its terms before a vote, as after a link outage."""
    speed, minute_counts = create_comparison([0.1] * SAMPLE_COUNT), []
    for idle_seconds in (0, 0, 0, 0, 0, 0, 0, 86_401, 0):
        clock.seconds, minute_count = clock.seconds + idle_seconds, 0
        while count_samples_until_takeover(speed, SLOW_LEADER, [0.1]) is None:
            clock.seconds, minute_count = clock.seconds + 300, minute_count + 5
        minute_counts.append(minute_count)

    assert minute_counts == [0, 5, 20, 80, 320, 720, 720, 0, 5]


class WeightNormFactory(ModelFactory):
    def create_backbone(self):
        layer = nn.Linear(self.config.input_width, self.config.output_width)
        return nn.utils.parametrizations.weight_norm(layer)


def test_probe_accepts_a_backbone_that_is_not_finite_at_zero_weights(monkeypatch):
    model = ModelConfig(factory=f"{__name__}:WeightNormFactory")
    monkeypatch.setenv("RINGVET_MODEL_FACTORY", model.factory)
    schema, trainer = SimpleNamespace(level_counts=(0, 4)), BackboneTrainer(model)
    settings = SimpleNamespace(model=model, training=TrainingConfig(), data_schema=schema)
    probe = StepProbe(SimpleNamespace(replicas=[], compares_speed=True), settings, None)

    probe._take_first_samples(trainer)

    assert trainer.session.completed_step_count == STEP_COUNT


@pytest.mark.parametrize(
    ("preset", "changes", "expected"),
    [
        ("routed", {}, True),
        ("tiny", {}, False),
        ("small", {}, False),
        ("routed", {"hosts": "aaa"}, False),
        ("routed", {"device": "cuda"}, False),
        ("routed", {"compares_speed": False}, False),
    ],
)
def test_only_a_large_model_on_separate_hosts_is_probed(preset, changes, expected):
    values = {"hosts": "abc", "device": "cpu", "compares_speed": True}
    options = SimpleNamespace(**values | changes, model=MODEL_PRESETS[preset])
    options.replicas = [SimpleNamespace(address=f"{host}:1") for host in options.hosts]

    assert is_probe_useful(options, options) is expected


@pytest.mark.parametrize("charter_turn_kind", ["local", "split"])
def test_probes_follow_amendments_of_the_turn_kind(monkeypatch, charter_turn_kind):
    """The replica starts during local turns."""
    monkeypatch.setattr(step_probe, "MIN_THREADED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(step_probe, "MIN_PROBE_INTERVAL_SECONDS", 0)
    charter, local, split = (
        SETTINGS.model_copy(update={"turn_kind": kind})
        for kind in (charter_turn_kind, "local", "split")
    )
    builder = CandidateBuilder(None, create_policy(local), SETTINGS.model, "cpu")
    replicas = [SimpleNamespace(address=f"{host}:1") for host in "abc"]
    config = SimpleNamespace(replicas=replicas, compares_speed=True, device="cpu")
    probe, log, store, speed = StepProbe(config, charter, builder), Mock(), Mock(), Mock()
    store.cache.weights.peek.return_value = create_initial_weights(SETTINGS.model, seed=1)
    log.state.attempt = None
    amended_settings, step_counts = [local, split, local], []

    async def wait_for_next_turn(_is_idle):
        step_counts.append(await builder.run_on_trainer(get_step_count))
        if not amended_settings:
            raise InterruptedError
        builder.apply_settings(amended_settings.pop(0))

    def get_step_count(trainer):
        return trainer.session.completed_step_count

    log.changes.wait_until = wait_for_next_turn
    with suppress(InterruptedError):
        asyncio.run(asyncio.wait_for(probe.probe_continuously(log, store, Mock(), speed), 60))

    assert step_counts == [None, None, STEP_COUNT, None]
    assert speed.add_sample.call_count == 1
    log.state.open_attempts = {1: Mock(), 2: Mock()}
    assert speed.is_between_turns()
    log.state.open_attempts[2].candidate = None
    assert not speed.is_between_turns()
