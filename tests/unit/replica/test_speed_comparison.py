"""Only a clearly slower leader is replaced, and no sequence of times makes leadership flap."""

import asyncio
from contextlib import suppress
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


@pytest.mark.parametrize(
    ("own_samples", "leader_seconds", "severity", "expected"),
    [
        ([0.1] * 5, 0.16, Severity.NONE, True),
        ([0.1, 9, 0.1, 9, 0.1], 0.16, Severity.NONE, True),
        ([0.1] * 5, 0.14, Severity.NONE, False),
        ([0.1] * 4, 9, Severity.NONE, False),
        ([0.01, 0.2, 0.2, 0.2, 0.01], 0.2, Severity.NONE, False),
        ([0.001] * 5, 0.02, Severity.NONE, False),
        ([0.1] * 5, None, Severity.NONE, False),
        ([0.1] * 5, 9, Severity.NO_EXPERTS, False),
    ],
)
def test_takeover_needs_a_sustained_and_large_difference(
    own_samples, leader_seconds, severity, expected
):
    speed = SpeedComparison()
    peers = [
        PeerStatus(name="other", step_seconds=9),
        PeerStatus(name="leader", term=TERM, step_seconds=leader_seconds),
    ]
    assert not speed.may_replace(TERM, lambda: severity, peers)
    for seconds in own_samples:
        speed.add_sample(seconds, is_leading=False)

    assert speed.may_replace(TERM, lambda: severity, peers) is expected
    peers[1] = peers[1].model_copy(update={"term": (term := Term(replica="leader", nonce="1"))})
    assert not speed.may_replace(term, lambda: severity, peers)


@pytest.mark.parametrize(
    ("peer", "expected"),
    [
        (PeerStatus(name="other", step_seconds=0.1), True),
        (PeerStatus(name="other", step_seconds=0.15), False),
        (PeerStatus(name="other"), False),
        (PeerStatus(name="other", step_seconds=0.1, severity=Severity.NO_TURNS), False),
        (PeerStatus(name="leader", step_seconds=0.1), False),
    ],
)
def test_slow_follower_leaves_a_failover_to_a_faster_one_for_a_second(monkeypatch, peer, expected):
    speed, times = SpeedComparison(), [100.0]
    monkeypatch.setattr("ringvet.replica.recovery.speed.monotonic", lambda: times[-1])
    for _ in range(SAMPLE_COUNT):
        speed.add_sample(0.2, is_leading=False)

    assert speed.is_claim_deferred(TERM, [peer]) is expected
    times.append(101.0)
    assert not speed.is_claim_deferred(TERM, [peer])


def test_takeovers_become_rare_if_leading_makes_any_replica_slow():
    speeds, takeover_indexes = {name: SpeedComparison() for name in "abc"}, []
    term = Term(replica="a", nonce="0")
    for index in range(2880):  # A day of probes.
        for name, speed in speeds.items():
            speed.add_sample(1.0 if name == term.replica else 0.1, name == term.replica)
        seconds = speeds[term.replica].get_step_seconds()
        peers = [PeerStatus(name=term.replica, term=term, step_seconds=seconds)]
        for name, speed in speeds.items():
            if name != term.replica and speed.may_replace(term, lambda: Severity.NONE, peers):
                term = Term(replica=name, nonce=str(index))
                takeover_indexes.append(index)

    assert takeover_indexes[0] == SAMPLE_COUNT
    assert len([index for index in takeover_indexes if index >= 1440]) <= 5


def test_terms_without_a_probe_double_the_required_sample_count():
    """The fastest replica loses each of its terms before a vote, as after a link outage."""
    speed, sample_counts = SpeedComparison(), []
    for index in range(8):
        term, sample_count = Term(replica="leader", nonce=str(index)), 0
        peers = [PeerStatus(name="leader", term=term, step_seconds=0.2)]
        while not speed.may_replace(term, lambda: Severity.NONE, peers):
            speed.add_sample(0.1, is_leading=False)
            sample_count += 1
        sample_counts.append(sample_count)

    assert sample_counts == [5, 10, 20, 40, 80, 160, 320, 320]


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

    probe._record_frames(trainer)
    probe._time_step(create_initial_weights(model, seed=1), trainer)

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
    monkeypatch.setattr(step_probe, "PROBE_INTERVAL_SECONDS", 0)
    charter, local, split = (
        SETTINGS.model_copy(update={"turn_kind": kind})
        for kind in (charter_turn_kind, "local", "split")
    )
    builder = CandidateBuilder(None, create_policy(local), SETTINGS.model, "cpu")
    replicas = [SimpleNamespace(address=f"{host}:1") for host in "abc"]
    config = SimpleNamespace(replicas=replicas, compares_speed=True, device="cpu")
    probe, log, store, speed = StepProbe(config, charter, builder), Mock(), Mock(), Mock()
    store.cache.weights.peek.return_value = create_initial_weights(SETTINGS.model, seed=1)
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
