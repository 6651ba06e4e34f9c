"""A replica retries a failed watch, so it cannot stop if the watch loses its cancellation."""

import asyncio
import time

import grpc

from ringvet.storage.etcd_client import EtcdClient
from tests.ledger_cluster import run_in_event_loop


@run_in_event_loop
async def test_watch_that_is_cancelled_while_it_fails_is_cancelled():
    async def abort_watch(requests, context):
        await context.read()
        await context.abort(grpc.StatusCode.UNAVAILABLE)

    handlers = {"Watch": grpc.stream_stream_rpc_method_handler(abort_watch)}
    server = grpc.aio.server()
    server.add_generic_rpc_handlers(
        [grpc.method_handlers_generic_handler("etcdserverpb.Watch", handlers)]
    )
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    error_types = set()
    async with grpc.aio.insecure_channel(f"127.0.0.1:{port}") as channel:
        for iteration_count in 10 * [*range(1, 40)]:
            task = asyncio.ensure_future(anext(EtcdClient(channel).watch_length()))
            for _ in range(iteration_count):
                time.sleep(0.0002)  # Lets gRPC's threads finish between event loop iterations.
                await asyncio.sleep(0)
            is_cancelled = task.cancel()
            (error,) = await asyncio.gather(task, return_exceptions=True)
            if is_cancelled:
                error_types.add(type(error))
    await server.stop(None)

    assert error_types == {asyncio.CancelledError}
