"""The flag fault: an operator flags a recent turn, an old turn or a bank."""

import asyncio
import random
from contextlib import suppress

from ringvet.bench.faults.session import FaultSession
from ringvet.protocol.commands import Action, FlagBanks, FlagCheckpoint, SetMemberStatus
from ringvet.transport.client import RequestRefusedError

MAX_RECENT_AGE = 12
DEEP_FLAG_GROWTH_FACTOR = 4
"""How much the lineage grows from one flag of an old turn or of a bank to the next. Such a flag
may undo the whole run, and at this rate they all add at most 4/3 of its length."""


class FlagFault:
    def __init__(self, session: FaultSession) -> None:
        self._session = session
        self._next_deep_height = MAX_RECENT_AGE

    async def inject(self, generator: random.Random, suspension_seconds: float) -> None:
        operator, state = self._session.operator, self._session.observer.state
        if state.tip.height <= self._next_deep_height:
            await operator.flag_turn(generator.randint(0, MAX_RECENT_AGE))
            return
        self._next_deep_height = DEEP_FLAG_GROWTH_FACTOR * state.tip.height
        # Another flag may have overtaken this one, or the ring may be too small to lose a bank.
        with suppress(RequestRefusedError):
            if generator.random() < 0.5:
                bank = generator.choice(list(self._session.cluster.bank_configs))
                await self._flag_deeply(FlagBanks(names=(bank,)))
                await asyncio.sleep(suspension_seconds)
                await operator.submit_command(SetMemberStatus(name=bank, status="active"))
            elif old_ids := (await operator.list_lineage_turns())[:-MAX_RECENT_AGE]:
                await self._flag_deeply(FlagCheckpoint(checkpoint_id=generator.choice(old_ids)))

    async def _flag_deeply(self, action: Action) -> None:
        observer = self._session.observer
        height = observer.state.tip.height
        await self._session.operator.apply_command(action)
        observer.undone_turn_count += max(0, height - observer.state.tip.height)
