"""`ringvet status --wait experts`."""

from ringvet.consortium.status import ClusterStatus, summarize_progress
from ringvet.protocol import commands
from tests.support.expert_driver import ExpertDriver


def has_reached_experts(ring):
    progress = ring and summarize_progress(ring.state)
    status = ClusterStatus.model_construct(progress=progress, leader=None, replicas={})
    return status.has_reached("experts")


def test_condition_awaits_the_submission_and_the_review_of_each_active_bank():
    ring = ExpertDriver(bank_count=5)
    *early_banks, late_bank = ring.banks
    ring.accept_experts(early_banks)
    assert not has_reached_experts(ring)

    ring.open_review([late_bank])
    assert not has_reached_experts(ring)

    ring.append(ring.build_review_closing())
    assert has_reached_experts(ring)


def test_condition_awaits_no_empty_submission_and_no_suspended_bank():
    ring = ExpertDriver(bank_count=5)
    empty_bank, suspended_bank, *other_banks = ring.banks
    ring.accept_experts(other_banks)
    ring.append(ring.build_submissions([empty_bank], digest=None, byte_count=0))
    assert not has_reached_experts(ring)

    action = commands.SetMemberStatus(name=suspended_bank, status="suspended")
    ring.append(ring.build_command(action))
    assert has_reached_experts(ring)


def test_unavailable_ring_has_not_reached_the_condition():
    assert not has_reached_experts(None)
