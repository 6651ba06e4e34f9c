"""Each check of the history finds the one alteration that it exists for."""

import ast
import copy
from pathlib import Path

from ringvet.simulation import history as history_package
from ringvet.simulation.faults.scenarios import run_scenario
from ringvet.simulation.faults.session import FaultSession
from ringvet.simulation.faults.workload import create_workload_spec
from ringvet.simulation.history.checker import find_violations
from ringvet.simulation.history.events import RecordedHistory, load_history


def find_record(history: RecordedHistory, record_type: str, index: int = 3) -> dict:
    records = (entry["record"] for entry in history.entries)
    return [record for record in records if record["type"] == record_type][index]


def lose_newest_entries(history):
    del history.entries[-3:]


def drop_receipts(history):
    find_record(history, "checkpoint_accepted")["receipts"] = []


def lower_risk(history):
    find_record(history, "checkpoint_accepted")["anomaly"] = -1.0


def show_another_entry(history):
    history.events["entry_applied"][20]["hash"] = "0" * 64


def answer_from_the_past(history):
    reads = history.events["state_read"]
    reads[-1].update(length=reads[0]["length"], hash=reads[0]["hash"], release_id=None)


def start_from_initial_checkpoint(history):
    find_record(history, "attempt_opened")["parent_id"] = 0


def train_on_other_weights(history):
    history.events["turn_started"][3]["base_digest"] = "0" * 64


def serve_pruned_checkpoint(history):
    history.events["object_fetched"][-1].update(
        process="bank-000", digest=history.entries[0]["record"]["initial_digest"]
    )


def forge_verdicts(history):
    for verdict in find_record(history, "checkpoint_accepted")["verdicts"]:
        verdict["signature"] = "0" * 128


def skip_scoring(history):
    history.events["candidate_scored"].clear()


def reset_end_layers(history):
    started = history.events["turn_started"]
    for event in started:
        event["end_layers_digest"] = started[0]["end_layers_digest"]


def seat_two_neighbours(history):
    del find_record(history, "verifiers_selected")["verifiers"][2:]


def copy_whole_windows(history):
    history.events["object_fetched"] *= 8


ALTERATIONS = [
    (lose_newest_entries, "P1", "is lost"),
    (drop_receipts, "P1", "0 valid receipts"),
    (lower_risk, "P1", "with risk -1.0"),
    (show_another_entry, "P2", "saw another entry"),
    (answer_from_the_past, "P2", "entries after"),
    (start_from_initial_checkpoint, "P3", "but the risks are"),
    (train_on_other_weights, "P3", "trained on other weights"),
    (serve_pruned_checkpoint, "P3", "retired object"),
    (forge_verdicts, "P4", "0 pass votes"),
    (skip_scoring, "P4", "without scoring it"),
    (reset_end_layers, "P6", "out of step"),
    (seat_two_neighbours, "P7", "by 2 seats"),
    (copy_whole_windows, "P8", "checkpoints a turn"),
]


def test_each_alteration_of_a_clean_history_is_found(tmp_path):
    async def train_two_laps(session: FaultSession) -> None:
        await session.observer.wait_for_turns(22)

    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")
    assert run_scenario(tmp_path, spec, train_two_laps).violations == []
    history, disks = load_history(tmp_path), list(tmp_path.glob("replicas/*/state"))

    for alter, promise, description in ALTERATIONS:
        alter(altered_history := copy.deepcopy(history))
        violations = find_violations(altered_history, disks)
        assert any(
            item.promise == promise and description in item.description for item in violations
        ), alter.__name__

    delta_digest = find_record(history, "candidate_sealed", 0)["artifacts"]["delta"]
    (disks[0] / "objects" / delta_digest).write_bytes(b"corrupt")
    assert [item.promise for item in find_violations(history, disks)] == ["P1"]


def test_checker_imports_nothing_from_the_protocol():
    for path in Path(history_package.__file__).parent.glob("*.py"):
        nodes = ast.walk(ast.parse(path.read_text()))
        modules = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
        is_independent = not any(module.startswith("ringvet.protocol") for module in modules)
        assert is_independent or path.name == "recorder.py", path
