"""The plan, the cache and the channel of the ring benchmark."""

import asyncio
import ssl

import pytest

from ringvet.bench.ring.bank_cache import BankCache
from ringvet.bench.ring.channel import Channel, ChannelError, create_tls_context
from ringvet.bench.ring.messages import Conclusion
from ringvet.bench.ring.workload import RingWorkload, plan_ring
from ringvet.errors import RingvetError
from ringvet.model.schedule import plan_turn
from ringvet.simulation.attacks.scenario import get_lap_order


def create_plan(**options):
    defaults = {"model": "tiny", "bank_count": 4, "mean_row_count": 500, "zipf_exponent": 0}
    return plan_ring(RingWorkload(turn_count=40, warmup_turn_count=4, **defaults | options))


def test_full_ring_has_eight_banks_a_machine_and_the_default_turns():
    plan = create_plan(
        model="full",
        bank_count=240,
        mean_row_count=2_000_000,
        malicious_bank_count=24,
        slow_bank_count=1,
        hosts=("127.0.0.1",) * 33,
    )

    assert [len(plan.list_replicas(index)) for index in range(33)] == [1] * 3 + [0] * 30
    assert [len(plan.list_banks(index)) for index in range(33)] == [0] * 3 + [8] * 30
    assert plan.choose_thread_counts(0, core_count=8)[0] is None
    assert plan.choose_thread_counts(3, core_count=8)[1] == 4
    assert len(plan.scenario.attacker_names) == 24
    assert all(plan.profiles[name].fraud_rate for name in plan.scenario.attacker_names)
    assert len(plan.slow_banks & set(get_lap_order(list(plan.profiles), plan.rules, 1)[4:44])) == 1
    turn = plan_turn(plan.settings.training, 0, None, 2_000_000)
    assert (turn.batch_row_count, turn.backward_row_count) == (8000, 2000)
    assert turn.step_count == 125 * turn.micro_batch_count


def test_idle_rows_shrink_only_the_banks_beyond_the_last_committee():
    options = {"model": "routed", "bank_count": 100, "mean_row_count": 2_000_000}
    full, plan = create_plan(**options), create_plan(**options, idle_row_count=500)

    order = get_lap_order(list(plan.profiles), plan.rules, 1)
    count = 4 + 40 + 2 * plan.rules.committee_size
    expected = [full.profiles[name].row_count for name in order[:count]] + [500] * (100 - count)
    assert [plan.profiles[name].row_count for name in order] == expected
    assert (plan.settings, plan.rules) == (full.settings, full.rules)


def test_later_run_reuses_the_rows_but_no_state_of_the_ring(tmp_path):
    first = BankCache(tmp_path, create_plan(), "bank-000")
    first.prepare_directory()
    modified_at = first.data_path.stat().st_mtime_ns
    for name in ("cache", "end-layers"):
        (first.state_directory / name).mkdir(parents=True)

    second = BankCache(tmp_path, create_plan(model="small"), "bank-000")
    second.prepare_directory()

    assert second.data_path.stat().st_mtime_ns == modified_at
    assert [path.name for path in second.state_directory.iterdir()] == ["cache"]
    assert not BankCache(tmp_path, create_plan(seed=1), "bank-000").data_path.exists()
    with first.lock_directory(), pytest.raises(RingvetError, match="another benchmark"):
        second.lock_directory().__enter__()


def test_client_without_the_secret_receives_nothing():
    secret, message = b"a" * 32, Conclusion(failure="delivered")
    other_context = create_tls_context(b"b" * 32, is_server=False)
    other_context.verify_mode = ssl.CERT_NONE

    async def send_message(reader, writer):
        (channel := Channel(reader, writer)).send(message)
        await channel.close()

    async def connect_clients():
        context = create_tls_context(secret, is_server=True)
        async with await asyncio.start_server(send_message, "127.0.0.1", 0, ssl=context) as server:
            address = server.sockets[0].getsockname()
            other = Channel(*await asyncio.open_connection(*address, ssl=other_context))
            with pytest.raises(ChannelError):
                await other.receive(Conclusion)
            with pytest.raises(ChannelError, match="another --secret-file"):
                await Channel.connect(*address, b"b" * 32)
            member = await Channel.connect(*address, secret)
            assert await member.receive(Conclusion) == message
            await asyncio.gather(other.close(), member.close())

    asyncio.run(connect_clients())


def test_short_secret_is_refused():
    with pytest.raises(RingvetError, match="has 8 bytes"):
        create_tls_context(b"password", is_server=True)
