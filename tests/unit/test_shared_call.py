"""SharedCall, on which the freshness of a replica's answer to a poll depends."""

import asyncio

import pytest

from ringvet.concurrency import SharedCall


def test_callers_share_only_a_run_that_begins_after_their_call():
    async def run_scenario():
        outcomes = []

        async def wait_for_outcome():
            outcomes.append(outcome := asyncio.get_running_loop().create_future())
            await outcome

        async def start_callers(count):
            run_count = len(outcomes)
            tasks = [asyncio.create_task(call.wait_for_run()) for _ in range(count)]
            while len(outcomes) == run_count:
                await asyncio.sleep(0)
            return tasks

        call = SharedCall(wait_for_outcome, 0.01)
        cancelled, *early = await start_callers(3)
        (late,) = await start_callers(1)
        cancelled.cancel()
        outcomes[0].set_result(None)
        await asyncio.gather(*early)
        assert len(outcomes) == 2 and not late.done()

        outcomes[1].set_exception(OSError("no quorum"))
        with pytest.raises(OSError, match="no quorum"):
            await late

    asyncio.run(run_scenario())
