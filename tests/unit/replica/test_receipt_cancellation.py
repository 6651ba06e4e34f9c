"""A storage error that coincides with a cancellation does not keep the receipt loop alive."""

import asyncio
from unittest.mock import Mock

from ringvet.replica.receipts import ReceiptWriter
from tests.support.ledger_cluster import run_in_event_loop


@run_in_event_loop
async def test_cancelled_attestation_is_not_retried_after_a_storage_error():
    writer, calls = ReceiptWriter(*(Mock() for _ in range(5))), []

    async def fail_while_cancelled():
        asyncio.get_running_loop().call_soon(task.cancel)
        raise OSError("read-only file system")

    async def create_receipt(*_):
        assert not calls, "the cancellation was lost"
        calls.append(None)
        await asyncio.gather(fail_while_cancelled(), asyncio.Event().wait())

    writer._create_receipt = create_receipt
    task = asyncio.create_task(writer._send_receipt(Mock(), Mock()))
    await asyncio.wait([task])

    assert task.cancelled() or task.exception() is None
