"""A replica retries a failed watch, so it cannot stop if the watch loses its cancellation."""

import asyncio
import time

import grpc
from aetcd.rpc.rpc_pb2 import DeleteRangeRequest, PutRequest
from aetcd.rpc.rpc_pb2_grpc import KVStub

from ringvet.ledger.etcd_client import LENGTH_KEY, MALFORMED_LENGTH, EtcdClient
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster


@run_in_event_loop
async def test_watch_reports_a_deleted_or_malformed_length_as_too_high(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster, connect_etcd(cluster, "a") as channel:
        store, lengths = KVStub(channel), []

        async def record_lengths():
            async for length in EtcdClient(channel).watch_length():
                lengths.append(length)

        watch = asyncio.create_task(record_lengths())
        while not (lengths or watch.done()):
            await store.Put(PutRequest(key=LENGTH_KEY, value=b"u"))
            await asyncio.sleep(0.1)
        count = len(lengths)
        await store.DeleteRange(DeleteRangeRequest(key=LENGTH_KEY))
        await cluster.wait_until(lambda: len(lengths) > count or watch.done())
        assert watch.cancel()

        assert set(lengths) == {MALFORMED_LENGTH}
        await cluster.append("b")
        await cluster.check_entries(cluster.names)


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
