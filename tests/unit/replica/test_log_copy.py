"""A copy from a peer that has left the epoch of its status starts again."""

from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.ledger.entry_log import open_entry_log
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery.log_copy import copy_from_peer
from ringvet.replica.recovery.peers import EntryPage
from tests.support.ledger_cluster import run_in_event_loop


@run_in_event_loop
async def test_copy_with_a_stale_status_appends_no_entry(tmp_path):
    peers = Mock(
        adopt_prefix_of=AsyncMock(return_value=False),
        read_page=AsyncMock(return_value=EntryPage(epoch=7, entries=[b"first", b"second"])),
    )
    async with open_entry_log(tmp_path / "ledger.sqlite") as log:
        with pytest.raises(LedgerUnavailableError, match="has entered epoch 7"):
            await copy_from_peer(log, peers, Mock(epoch=0, ledger_length=2))
        assert log.length == 0

        await copy_from_peer(log, peers, Mock(epoch=7, ledger_length=2))
        assert await log.read(0, 3) == [b"first", b"second"]
