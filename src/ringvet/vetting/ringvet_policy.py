"""The server side of the ringvet defence."""

import statistics

from ringvet.model.delta import Delta, decode_delta
from ringvet.model.schedule import TurnPlan
from ringvet.vetting.evidence import History, Report
from ringvet.vetting.policy import Policy


class RingvetPolicy(Policy):
    """Refuses updates that are much larger than recent ones."""

    def build_context(self, history: History) -> bytes:
        sizes = [float(update.server_report.evidence) for update in history.list_lineage()[-16:]]
        is_calibrated = len(sizes) >= self.settings.vetting.calibration_turn_count
        return repr(statistics.median(sizes) if is_calibrated else float("inf")).encode()

    def check_delta(self, context: bytes, delta: Delta, plan: TurnPlan | None) -> Report:
        size = float(decode_delta(delta).norm()) / delta.scale
        return Report.from_score(size / (2 * float(context)), repr(size).encode())
