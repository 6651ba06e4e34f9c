"""Which parts of a bank's model the ring calls flagged."""

from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, SetMemberStatus
from ringvet.protocol.model_status import (
    summarize_ring,
)
from tests.support.expert_driver import ExpertDriver
from tests.support.model_status import accept_release, get_current_parts, list_reasons

AUTHOR = "bank-03"


def test_release_beyond_the_snapshot_is_usable_until_it_is_flagged():
    ring = ExpertDriver(8, rollback_horizon=32, release_interval_turns=8)
    release_id = accept_release(ring)
    parts = get_current_parts(ring)
    for _ in range(8):
        accept_release(ring)
    assert release_id not in ring.state.checkpoints
    assert list_reasons(ring, parts) == []

    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=release_id)))

    assert list_reasons(ring, parts) == [f"release {release_id} is flagged"]
    assert list_reasons(ring, get_current_parts(ring)) == []


def test_release_with_another_digest_or_an_unknown_id_is_refused():
    ring = ExpertDriver(8, release_interval_turns=8)
    release_id = accept_release(ring)
    parts = get_current_parts(ring)

    for fields in ({"release_digest": "0" * 64}, {"release_id": release_id + 1000}):
        (reason,) = list_reasons(ring, parts.model_copy(update=fields))
        assert reason.endswith("is not in the ledger")


def test_replaced_expert_is_usable_and_a_withdrawn_one_stays_flagged_after_its_bank_returns():
    ring = ExpertDriver(20)
    ring.accept_experts([AUTHOR, "bank-04"])
    parts, selection = get_current_parts(ring), summarize_ring(ring.state).selection_digest
    ring.accept_experts([AUTHOR])
    assert list_reasons(ring, parts) == []
    assert summarize_ring(ring.state).selection_digest != selection

    ring.append(ring.build_command(FlagBanks(names=(AUTHOR,))))
    assert list_reasons(ring, parts) == [f"the expert of {AUTHOR!r} is flagged"]

    ring.append(ring.build_command(SetMemberStatus(name=AUTHOR, status="active")))
    ring.accept_experts([AUTHOR])
    assert list_reasons(ring, parts) == [f"the expert of {AUTHOR!r} is flagged"]
    assert AUTHOR in get_current_parts(ring).expert_digests
    assert list_reasons(ring, get_current_parts(ring)) == []


def test_flag_stops_an_expert_beside_a_release_that_a_recovery_abandoned():
    ring = ExpertDriver(8)
    ring.accept_experts([AUTHOR])
    abandoned = {"release_id": ring.state.length + 100, "release_digest": "0" * 64}
    parts = get_current_parts(ring).model_copy(update=abandoned)

    ring.append(ring.build_command(FlagBanks(names=(AUTHOR,))))

    assert f"the expert of {AUTHOR!r} is flagged" in list_reasons(ring, parts)
