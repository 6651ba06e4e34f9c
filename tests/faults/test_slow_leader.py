"""Real replicas probe their trainers beside the turns, and the fastest ends up as the leader."""

from dataclasses import replace
from functools import partial
from pathlib import Path

from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.recorder import wrap_attribute
from ringvet.logs import read_log_events
from ringvet.replica import step_probe


def probe_every_turn(fast_name_path: Path, role: str, name: str) -> None:
    """Run the real probe of the tiny model, but report a time that the test chooses."""
    step_probe.is_probe_useful = lambda *_: True
    step_probe.PROBE_INTERVAL_SECONDS = step_probe.MIN_PROBE_INTERVAL_SECONDS = 0.2

    @wrap_attribute(step_probe.StepProbe, "_time_step")
    def time_step(original, *arguments):
        assert original(*arguments) > 0
        return 0.1 if fast_name_path.read_text() == name else 0.2


def test_faster_follower_takes_over_and_breaks_no_promise(tmp_path):
    fast_name_path = tmp_path / "fast-replica"
    fast_name_path.write_text("")

    def list_events(name: str) -> list[dict]:
        paths = tmp_path.glob("replicas/*/log.jsonl")
        return [item for path in paths for item in read_log_events(path) if item["event"] == name]

    async def speed_up_a_follower(session: FaultSession) -> None:
        observer = session.observer
        await observer.wait_until("probes", lambda: len(list_events("step_probed")) > 30)
        assert list_events("leader_is_slow") == []
        for _ in range(3):  # A busy machine can cause another failover.
            names = set(session.cluster.spec.replica_names) - {observer.get_leader()}
            fast_name_path.write_text(min(names))
            await observer.wait_until(
                "takeover", lambda: observer.get_leader() == fast_name_path.read_text()
            )
            if list_events("leader_is_slow"):
                break
        processes = {event["process"] for event in list_events("leader_is_slow")}
        assert processes == {fast_name_path.read_text()}
        await observer.wait_for_turns(3)

    spec = create_workload_spec(tmp_path, attack_name="no_attack")
    spec = replace(spec, process_initializer=partial(probe_every_turn, fast_name_path))

    assert run_scenario(tmp_path, spec, speed_up_a_follower).violations == []
    assert list_events("process_crashed") == []
