"""The rules of the fold for experts."""

import pytest
from pydantic import ValidationError

from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.ledger.ledger_file import verify_ledger_file
from ringvet.protocol import commands
from ringvet.protocol.command_effects import is_in_effect
from ringvet.protocol.experts import decisions
from ringvet.protocol.experts.documents import MAX_BATCH_SIZE, ExpertFailure
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.validation import InvalidRecordError
from tests.support.expert_driver import FORMAT_FAILURE, ExpertDriver
from tests.support.ring_driver import REPLICAS, create_digest

AUTHOR, OTHER = "bank-00", "bank-01"


def assert_refused(ring, record, message, **changes):
    with pytest.raises(InvalidRecordError, match=message):
        ring.append(record.model_copy(update=changes))


def release_next_turn(ring):
    ring.accept_attempts()
    return ring.accept_attempts(release=True)[0]


def test_only_an_active_bank_submits_and_only_its_own_next_generation():
    ring = ExpertDriver()
    record, build = ring.build_submissions([AUTHOR]), ring.build_submissions
    forged = ring.build_submission(OTHER).model_copy(update={"signer": AUTHOR})

    assert_refused(ring, record, "invalid signature", submissions=(forged,))
    assert_refused(ring, build(["operator"]), "role is operator")
    assert_refused(ring, build([AUTHOR, AUTHOR]), "signed twice")
    assert_refused(ring, build([AUTHOR], generation=2), "generation 2, not 1")
    assert_refused(ring, build([AUTHOR], digest=None), "no digest")
    ring.append(record)
    assert_refused(ring, record, "generation 1, not 2")
    ring.append(ring.build_command(commands.SetMemberStatus(name=AUTHOR, status="suspended")))
    assert_refused(ring, build([AUTHOR]), "not an active member")


def test_oversized_expert_is_refused_at_submission():
    ring = ExpertDriver(max_expert_bytes=1000)
    record = ring.build_submissions([AUTHOR], byte_count=1001)
    assert_refused(ring, record, "oversized experts are", refused={})

    ring.append(record)
    ring.append(ring.build_submissions([OTHER], byte_count=1000))

    assert "1,001 bytes; max_expert_bytes is 1,000" in ring.state.experts[AUTHOR].refusal.detail
    assert [item.bank for item in decisions.list_pending_experts(ring.state)] == [OTHER]


def test_review_needs_pending_experts_a_majority_of_receipts_and_the_drawn_panel():
    ring = ExpertDriver()
    ring.append(ring.build_submissions([AUTHOR, OTHER]))
    record, build = ring.build_review_opening(), ring.build_review_opening
    substitute = record.experts[0].model_copy(update={"digest": create_digest("other")})

    assert_refused(ring, build(replicas=REPLICAS[:1]), "1 storage receipts, 2 required")
    assert_refused(ring, build(replicas=REPLICAS[:1] * 2), "signed twice")
    assert_refused(ring, build(replicas=(REPLICAS[0], OTHER)), "role is bank")
    assert_refused(ring, record, "for other experts", experts=record.experts[:1])
    assert_refused(ring, build([substitute]), "is not pending")
    assert_refused(ring, build(record.experts * 2), "listed twice")
    assert_refused(ring, record, "the panel must be", panel=record.panel[:3])
    assert_refused(ring, build(unavailable=ring.banks[:11]), "over 10 banks are excluded")
    ring.append(record)
    assert_refused(ring, record, "still open")


def test_only_verdicts_of_the_panel_on_this_review_count():
    ring = ExpertDriver()
    review = ring.open_review([AUTHOR])
    record, build = ring.build_review_closing(), ring.build_expert_verdict
    member, outsider = review.panel[0], min(set(ring.banks) - set(review.panel))

    for verdict, message in [
        (build(outsider), "not a verifier"),
        (build(member, review_id=1), "is not open"),
        (build(member, batch_digest=create_digest(0)), "for other experts"),
        (build(member, {OTHER: FORMAT_FAILURE}), "for other experts"),
        (build(outsider).model_copy(update={"signer": member}), "invalid signature"),
        (record.verdicts[1], "signed twice"),
    ]:
        assert_refused(ring, record, message, verdicts=(verdict, *record.verdicts[1:]))
    assert_refused(ring, record, r"verdicts accept \[\]", verdicts=record.verdicts[:7])
    refusal = ring.build_review_closing(failing=ring.banks)
    assert_refused(ring, refusal, "verdicts accept", verdicts=record.verdicts)


@pytest.mark.parametrize(
    "fields", [{"reason": "low_recall"}, {"detail": "\x1b[2J"}, {"detail": "a\n"}]
)
def test_verdict_cannot_name_recall_or_hold_control_characters(fields):
    with pytest.raises(ValidationError):
        ExpertFailure(**(FORMAT_FAILURE.model_dump() | fields))


@pytest.mark.parametrize("bank_count", [2, 3])
def test_smallest_rings_need_every_other_bank_and_ignore_the_author(bank_count):
    ring = ExpertDriver(bank_count)
    ring.open_review([AUTHOR])

    assert ring.build_review_closing(silent=[OTHER]).accepted == ()
    ring.append(ring.build_review_closing(failing=[AUTHOR]))
    assert list(ring.state.list_experts()) == [AUTHOR]


@pytest.mark.parametrize("bank_count", [4, 10, 20, 40])
def test_tenth_of_the_banks_can_neither_refuse_nor_stall_nor_accept_an_expert(bank_count):
    ring = ExpertDriver(bank_count)
    liars = ring.open_review([AUTHOR]).list_verifiers(AUTHOR)[: max(1, bank_count // 10)]

    assert ring.build_review_closing(failing=liars).accepted == (AUTHOR,)
    assert ring.build_review_closing(silent=liars).accepted == (AUTHOR,)
    assert AUTHOR in ring.build_review_closing(failing=set(ring.banks) - set(liars)).refused


def test_liar_does_not_choose_the_reason_of_a_refusal():
    ring = ExpertDriver()
    review = ring.open_review([AUTHOR])
    liar, *honest = review.list_verifiers(AUTHOR)
    lie = ExpertFailure(reason="false_positives", detail="invented")
    verdicts = [ring.build_expert_verdict(liar, {AUTHOR: lie})]
    verdicts += [ring.build_expert_verdict(bank, {AUTHOR: FORMAT_FAILURE}) for bank in honest[:7]]

    ring.append(decisions.decide_review(ring.state, review, verdicts))

    assert ring.state.experts[AUTHOR].refusal.describe() == "format: a tensor holds NaN"


def test_undecided_experts_stay_durable_and_queue_behind_the_others():
    ring = ExpertDriver()
    ring.append(ring.build_submissions([AUTHOR, OTHER]))
    first, second = decisions.list_pending_experts(ring.state)
    ring.append(ring.build_review_opening([first]))
    assert_refused(ring, ring.build_submissions([AUTHOR]), "is in review")

    ring.append(ring.build_review_closing(silent=ring.banks))

    assert decisions.list_pending_experts(ring.state) == [second, first]
    assert decisions.list_durable_experts(ring.state) == {first.digest}
    assert decisions.list_servable_experts(ring.state) == set()
    assert not ring.state.is_expert_decided(AUTHOR)


def test_only_an_accepted_generation_replaces_the_expert():
    ring = ExpertDriver()
    first = ring.accept_experts([AUTHOR])

    ring.append(ring.build_submissions([AUTHOR], digest=None, byte_count=0))
    assert ring.state.is_expert_decided(AUTHOR)
    ring.append(ring.build_submissions([AUTHOR], byte_count=2 << 20))
    ring.append(ring.build_submissions([AUTHOR]))  # It is never uploaded.
    ring.open_review([AUTHOR])
    ring.append(ring.build_review_closing(failing=ring.banks))
    assert (ring.state.list_experts(), ring.state.get_expert_generation(AUTHOR)) == (first, 5)

    second = ring.accept_experts([AUTHOR])
    assert ring.state.list_experts() == second != first
    assert decisions.list_durable_experts(ring.state) == {second[AUTHOR]}


def test_release_lists_the_accepted_experts_and_keeps_them_while_it_is_served():
    ring = ExpertDriver()
    first = ring.accept_experts([AUTHOR])
    ring.accept_attempts()
    release_id = ring.open_vote(release=True).id
    assert_refused(ring, ring.build_acceptance(), "must list 1 accepted experts", experts={})
    ring.append(ring.build_acceptance())

    second = ring.accept_experts([AUTHOR, OTHER])
    assert ring.state.list_experts(release_next_turn(ring)) == second
    assert ring.state.list_experts(release_id) == first
    assert first[AUTHOR] in decisions.list_servable_experts(ring.state)
    release_next_turn(ring)
    assert decisions.list_durable_experts(ring.state) == set(second.values())


def test_final_release_gains_the_experts_that_are_accepted_after_it():
    ring = ExpertDriver(3, lap_count=1)
    ring.accept_attempts(2)
    release_id = release_next_turn(ring)

    assert ring.accept_experts(ring.banks) == ring.state.list_experts(release_id)
    assert ring.state.is_complete()


def test_rollback_to_an_older_release_withdraws_no_expert():
    ring = ExpertDriver()
    old_release_id = release_next_turn(ring)
    experts = ring.accept_experts([AUTHOR, OTHER])
    release_next_turn(ring)
    assert ring.state.tip.bank == OTHER
    review = ring.open_review([OTHER])

    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=ring.state.tip.id)))

    assert ring.state.release.id == old_release_id
    assert ring.state.list_experts(old_release_id) == experts
    assert ring.state.expert_review == review


def test_flag_of_a_bank_without_a_turn_withdraws_its_every_generation_and_nothing_else():
    ring = ExpertDriver()
    flagged = ring.banks[-1]
    kept = ring.accept_experts([OTHER])
    for _ in range(2):
        ring.accept_experts([flagged])
        release_next_turn(ring)
    ring.open_review([flagged, AUTHOR])
    releases, flag = list(ring.state.releases), commands.FlagBanks(names=(flagged,))
    ring.append(ring.build_command(commands.SetMemberStatus(name=flagged, status="suspended")))
    assert flagged in ring.state.list_experts()
    assert not is_in_effect(ring.state, flag)

    ring.append(ring.build_command(flag))
    assert is_in_effect(ring.state, flag)
    ring.append(ring.build_command(commands.SetMemberStatus(name=flagged, status="active")))

    assert ring.state.releases == releases
    assert [ring.state.list_experts(item) for item in (*releases, None)] == [kept] * 3
    assert decisions.list_servable_experts(ring.state) == set(kept.values())
    assert [item.bank for item in decisions.list_pending_experts(ring.state)] == [AUTHOR]
    assert ring.state.get_expert_generation(flagged) == 3


def test_ledger_verify_counts_experts_and_rejects_one_without_verdicts(tmp_path):
    ring, path = ExpertDriver(), tmp_path / "ledger.jsonl"
    ring.open_vote()
    ring.accept_experts([AUTHOR])
    ring.open_review([OTHER])
    lines = [entry.to_bytes() for entry in ring.entries]
    path.write_bytes(b"\n".join(lines))
    assert "experts: 1 accepted, 1 pending" in verify_ledger_file(path, None, None)

    forged = ring.build_entry(ring.build_review_closing().model_copy(update={"verdicts": ()}))
    path.write_bytes(b"\n".join([*lines, forged.to_bytes()]))
    with pytest.raises(InvalidRecordError, match=f"line {len(lines) + 1}.*verdicts accept"):
        verify_ledger_file(path, None, None)


def test_240_experts_add_little_to_the_ledger_and_the_snapshot():
    ring = ExpertDriver(240)
    length, snapshot_bytes = ring.state.length, len(ring.state.model_dump_json())

    for start in range(0, 240, MAX_BATCH_SIZE):
        ring.accept_experts(ring.banks[start : start + MAX_BATCH_SIZE])

    assert len(ring.state.list_experts()) == 240
    assert sum(len(entry.to_bytes()) for entry in ring.entries[length:]) < 200_000
    assert len(ring.state.model_dump_json()) - snapshot_bytes < 64_000


def test_largest_closing_record_fits_in_an_entry():
    ring = ExpertDriver(240)
    review = ring.open_review(ring.banks[:MAX_BATCH_SIZE])
    failure = ExpertFailure(reason="format", detail='"' * 200)
    failures = {expert.bank: failure for expert in review.experts}
    verdicts = [ring.build_expert_verdict(bank, failures) for bank in review.panel]

    data = ring.build_entry(decisions.decide_review(ring.state, review, verdicts)).to_bytes()

    assert len(data) < MAX_ENTRY_BYTES
    assert len(LedgerEntry.from_bytes(data).record.refused) == MAX_BATCH_SIZE
