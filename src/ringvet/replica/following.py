"""A replica's end of a bank's Follow stream, once the bank has said hello."""

from urllib.parse import unquote

import grpc

from ringvet.concurrency import run_until_first_completes
from ringvet.protocol.identity import Identity
from ringvet.protocol.records import FIRST_ROLLING_VERSION
from ringvet.replica.duplicate_processes import BankProcess
from ringvet.replica.node import Replica
from ringvet.replica.sessions import BankConnection
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.client import MAX_REPORTED_VERSION_COUNT

MAX_PROCESS_ID_LENGTH = 64


async def run_session(
    replica: Replica, context: Context, identity: Identity, hello: messages.Hello
) -> None:
    """Wait until the bank is ready, then exchange events and heartbeats with it."""
    if not isinstance(request := await context.read(), messages.FollowRequest):
        return
    await replica.renewals.wait_until_recorded(identity)
    bank_version = max(hello.ledger_version, FIRST_ROLLING_VERSION)
    if replica.log.length and bank_version < (version := replica.log.state.version):
        message = (
            f"the ledger has version {version}, and this bank supports version "
            f"{bank_version}. Install the ringvet release that the replicas run."
        )
        await context.abort(grpc.StatusCode.UNIMPLEMENTED, message)
    session = BankConnection(identity.name, request.ready_row_count)
    session.ledger_version = bank_version
    session.update_data_status(request)
    address = unquote(context.peer().partition(":")[2])
    process = BankProcess(hello.process_id[:MAX_PROCESS_ID_LENGTH], address, session)

    async def read_requests() -> None:
        while isinstance(request := await context.read(), messages.FollowRequest):
            await replica.access.count_request(context, identity)
            replica.sessions.record_heartbeat(session)
            if request.HasField("ready_row_count"):
                with replica.access.count_processor_time(identity):
                    replica.sessions.record_data_status(session, request)
            elif request.HasField("end_layer_versions"):
                versions = request.end_layer_versions
                stored_ids = versions.attempt_ids[:MAX_REPORTED_VERSION_COUNT]
                stored_keys = zip(stored_ids, versions.checksum_prefixes, strict=False)
                replica.arbiter.record_answer(process, frozenset(stored_keys))

    async def write_events() -> None:
        while True:
            await context.write(await session.events.get())

    # Both ends of a session can make the leader serialise a snapshot.
    with replica.access.count_processor_time(identity):
        replica.arbiter.add_process(process)
    try:
        await run_until_first_completes(read_requests(), write_events(), session.closed.wait())
    finally:
        with replica.access.count_processor_time(identity):
            replica.arbiter.remove_process(process)
    if process.refusal:
        await context.abort(grpc.StatusCode.ALREADY_EXISTS, process.refusal)
