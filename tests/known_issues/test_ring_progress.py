"""Timeouts, intervals and size limits that delay a ring, or fail to."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import torch

from ringvet.bank.consent import list_consent_terms
from ringvet.bank.version_finder import VersionFinder
from ringvet.consortium.amendments import plan_amendment
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import collapse_schema
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol.amendments.documents import Consent
from ringvet.protocol.amendments.rules import find_enactment
from ringvet.protocol.end_layer_versions import list_versions
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.state import Slot
from ringvet.protocol.statements import MAX_STATEMENT_BYTES
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader import context, training
from ringvet.replica.leader.lap_starter import LapStarter
from ringvet.replica.row_claims import RowClaim
from ringvet.settings import LearningSettings
from ringvet.transport import access, token_bucket
from ringvet.transport import ring_pb2 as messages
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.continuous import create_idle_ring, finish_laps
from tests.support.ring_driver import RUN_ID, RingDriver, create_digest, get_member
from tests.support.vetting_policy import SETTINGS

pytestmark = BROKEN_PROMISE

BANK = "bank-00"


def test_bank_that_meets_each_deadline_holds_the_ring_for_at_most_the_turn_timeout(monkeypatch):
    clock, timeouts = Mock(return_value=0.0), Timeouts()
    for module in (context, training):
        monkeypatch.setattr(module, "monotonic", clock)
    monkeypatch.setattr(training, "peek_header", lambda _frame: (None, 0))
    log = SimpleNamespace(state=SimpleNamespace(attempt=None))
    term = context.LeaderContext(log, None, Mock(), timeouts, epoch=0)
    plan = plan_turn(TrainingConfig(min_step_count=64, max_step_count=64), 0, None, 1)
    session = Mock(step_multiplication_count=0, completed_step_count=0, is_complete=False)

    def iterate_replies(_frame):
        session.completed_step_count += 1
        session.is_complete = session.completed_step_count == plan.step_count
        return ()

    async def receive_before_deadline():
        clock.return_value += 0.99 * term.get_activity().remaining_seconds
        return messages.TrainRequest(frame=b"step")

    session.iterate_replies = iterate_replies
    stream = training.TrainingStream(BANK, inbound=SimpleNamespace(get=receive_before_deadline))
    trainer = training.TurnTrainer(term, Slot(lap=1, bank=BANK), stream, plan, None)

    asyncio.run(trainer.train(session, torch.device("cpu")))

    assert session.is_complete
    assert clock() <= timeouts.turn_timeout_seconds, "promise: a bank holds a lap for 900 s at most"


def test_new_leader_keeps_the_lap_interval():
    ring = create_idle_ring(6)
    interval_seconds = ring.state.rules.lap_interval_seconds

    ring.build_entry = partial(ring.build_entry, unix_seconds=time.time())

    async def append_record(record):
        ring.append(record)

    def get_row_claim(bank):
        return RowClaim(500, {ring.data_revisions[bank]: 10})

    sessions = SimpleNamespace(is_alive=lambda _bank: True, get_row_claim=get_row_claim)
    term = SimpleNamespace(
        state=ring.state, sessions=sessions, draw_lap_seed=create_digest, append=append_record
    )
    starter = LapStarter(term)
    ring.data_revisions[BANK] += 1
    asyncio.run(starter.start_lap([BANK]))
    finish_laps(ring)
    ring.data_revisions[BANK] += 1
    assert starter.schedule_lap().start_time - time.monotonic() > interval_seconds

    wait_seconds = LapStarter(term).schedule_lap().start_time - time.monotonic()

    assert wait_seconds > interval_seconds, "promise: one bank's claims count once in 21 hours"


def test_bank_can_consent_after_1600_added_columns():
    ring = RingDriver(4)
    ring.state.settings, settings = SETTINGS.model_dump_json(), SETTINGS
    for start in range(0, 1600, 200):
        schema = collapse_schema(settings.data_schema)
        added = (NumericColumn(name=f"added_{index}") for index in range(start, start + 200))
        schema = schema.model_copy(update={"columns": (*schema.columns, *added)})
        ring.append(ring.build_command(plan_amendment(ring.state, schema, None)))
        ring.append(find_enactment(ring.state))
        settings = LearningSettings.model_validate_json(ring.state.settings)
    assert sum(column.is_added for column in settings.data_schema.columns) == 1600

    amendment_id, terms = ring.state.amendments.latest_id, list_consent_terms(settings, settings)
    consent = Consent.create(get_member(BANK), RUN_ID, amendment_id=amendment_id, terms=terms)

    byte_count = len(consent.to_bytes())
    assert byte_count <= MAX_STATEMENT_BYTES, "promise: a bank can consent to each amendment"


class RestorableRing(RingDriver):
    """Each turn starts from its bank's newest end layers, unless skipped_version_count is set."""

    skipped_version_count = 0

    def build_completion(self, bank):
        turn_ids = self.state.list_lineage_turns(bank)[self.skipped_version_count :]
        return super().build_completion(bank, next(iter(turn_ids), None))


async def count_refused_heartbeats(clock, skipped_version_count):
    """Search for BANK's end layers. A page of 8 checkpoints takes as long as a real one: 0.12 s."""
    ring = RestorableRing(4, rollback_horizon=32)
    ring.accept_attempts(8)
    ring.skipped_version_count = skipped_version_count
    ring.accept_attempts()
    ring.skipped_version_count = 0
    ring.accept_attempts(120)
    control, member = access.AccessControl(lambda _identity: True), get_member(BANK)
    session = Mock(abort=AsyncMock())
    session.auth_context.return_value = {"x509_pem_cert": [member.certificate.encode()]}

    async def list_page(checkpoint_id):
        with control.count_processor_time(member.identity):
            clock.return_value += 0.12
        await control.count_request(session, member.identity)  # The running bank's heartbeat.
        return list_versions(ring.state, BANK, checkpoint_id, 8)

    stored_ids = ring.state.list_lineage_turns(BANK)
    store = SimpleNamespace(list_attempt_ids=lambda: stored_ids, read_version=bool, backups=None)
    finder = VersionFinder(store, SimpleNamespace(list_end_layer_versions=list_page), BANK)
    async with control.authorize(session, Role.BANK):
        version, _ = await finder.find_version(
            parse_snapshot(ring.state.model_dump_json().encode())
        )
    assert version.attempt_id == stored_ids[0]
    return session.abort.await_count


def test_bank_that_was_restored_long_ago_stays_within_the_request_rate(monkeypatch):
    clock = Mock(return_value=0.0)
    monkeypatch.setattr(access, "time", SimpleNamespace(thread_time=clock))
    monkeypatch.setattr(token_bucket, "monotonic", clock)
    assert asyncio.run(count_refused_heartbeats(clock, skipped_version_count=0)) == 0

    refused_count = asyncio.run(count_refused_heartbeats(clock, skipped_version_count=1))

    assert refused_count == 0, "promise: the request limit does not disconnect an honest bank"
