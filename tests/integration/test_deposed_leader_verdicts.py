"""A bank sends a verdict until it gets an answer, so a deposed leader must give none."""

from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import grpc
import pytest

from ringvet.ledger.etcd_client import Term
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.service import RingService
from ringvet.transport import ring_pb2 as messages
from tests.support.expert_driver import ExpertDriver
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.ring_driver import get_member


def create_verdicts():
    ring = ExpertDriver(4)
    bank = ring.open_vote().committee[0]
    verdict = ring.build_attestation(bank)
    ring.open_review(ring.banks[:1])
    return bank, {"SubmitVerdict": verdict, "SubmitExpertVerdict": ring.build_expert_verdict(bank)}


def create_service(ledger, bank, error):
    """Return the service of a replica whose coordinator runs, whatever the ledger's term is."""
    replica = MagicMock()
    replica.name = "a"
    replica.access.authorize.return_value = nullcontext(get_member(bank).identity)
    replica.access.count_processor_time.return_value = nullcontext()
    replica.renewals.is_renewal.return_value = False
    replica.coordinator.add_verdict = AsyncMock(side_effect=error)
    replica.expert_reviewer.add_verdict = Mock(side_effect=error)
    with patch("ringvet.replica.service.DownloadServer"):
        return RingService(replica, ledger)


@pytest.mark.parametrize("error", [None, InvalidRecordError("no seat")])
@run_in_event_loop
async def test_deposed_leader_neither_acknowledges_nor_refuses_a_verdict(tmp_path, error):
    bank, verdicts = create_verdicts()
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        ledger = cluster.ledgers["a"]
        service = create_service(ledger, bank, error)

        async def submit_verdicts():
            codes = set()
            for method, verdict in verdicts.items():
                context = AsyncMock()
                await getattr(service, method)(messages.Json(data=verdict.to_bytes()), context)
                codes.add(context.abort.call_args.args[0] if context.abort.called else None)
            return codes

        leadership = await ledger.acquire_leadership()
        assert await submit_verdicts() == {error and grpc.StatusCode.INVALID_ARGUMENT}

        assert await ledger._backend.client.replace_term(
            leadership.term_revision, Term(replica="b", nonce="0")
        )
        assert await submit_verdicts() == {grpc.StatusCode.UNAVAILABLE}
