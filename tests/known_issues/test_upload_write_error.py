"""A leader that cannot write an uploaded expert."""

from contextlib import suppress
from unittest.mock import AsyncMock, Mock

from ringvet.model.config import MODEL_PRESETS
from ringvet.replica.store import CheckpointStore
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop

pytestmark = BROKEN_PROMISE


@run_in_event_loop
async def test_failed_write_of_an_upload_is_reported():
    log = Mock(**{"fold.objects.open_objects": set()})
    store = CheckpointStore(objects=Mock(), log=log, peers=Mock(), model=MODEL_PRESETS["tiny"])
    thread = Mock(run=AsyncMock(side_effect=OSError("I/O error")))

    with suppress(OSError):
        await store.store_upload(b"expert", thread)

    assert store.find_blocking_write_error(), "promise: status says what is awaited"
