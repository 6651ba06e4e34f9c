"""A RingDriver whose leader requeues owed turns, and skips the turns of absent banks."""

from types import SimpleNamespace

from ringvet.protocol import records
from ringvet.protocol.decisions import find_required_attempt, is_release_due, is_run_complete
from ringvet.replica.leader.requeueing import Requeuer
from tests.support.ring_driver import RingDriver

MAX_STEP_COUNT = 2000


class RequeueingDriver(RingDriver):
    def __init__(self, *arguments, **rules):
        super().__init__(*arguments, **rules)
        self.absent_banks = set()
        sessions = SimpleNamespace(is_alive=lambda bank: bank not in self.absent_banks)
        timeouts = SimpleNamespace(rejoin_timeout_seconds=0)
        term = SimpleNamespace(state=self.state, sessions=sessions, timeouts=timeouts)
        self._requeuer = Requeuer(term)

    def requeue_turns(self):
        while record := self._requeuer.find_due_turn():
            self.append(record)

    def build_opening(self, release=False):
        if not release:
            self.requeue_turns()
        return super().build_opening(release)

    def run_step(self):
        """Do what a leader does next. Return False if the run is complete."""
        self.requeue_turns()
        state = self.state
        if is_run_complete(state):
            return False
        if find_required_attempt(state):
            self.accept_attempts()
        elif is_release_due(state):
            self.accept_attempts(release=True)
        elif state.slots[0].bank in self.absent_banks:
            self.append(records.TurnSkipped(bank=state.slots[0].bank))
        else:
            self.accept_attempts()
        return True

    def complete_run(self):
        assert not all(self.run_step() for _ in range(MAX_STEP_COUNT))

    def list_turns(self):
        """Return the lap and bank of each turn in the lineage, sorted."""
        ancestors = self.state.iterate_ancestors(self.state.tip.id)
        return sorted(item.slot.turn for item in ancestors if item.slot)
