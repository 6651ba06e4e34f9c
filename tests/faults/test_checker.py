"""Each check of the history finds the one alteration that it exists for."""

import ast
import copy
import json
from base64 import urlsafe_b64decode, urlsafe_b64encode
from pathlib import Path

from ringvet.bench import history as history_package
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.checker import check_history
from ringvet.bench.history.events import RecordedHistory, load_history
from ringvet.protocol.commands import FlagCheckpoint, PauseRing, ResumeRing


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


def assign_two_neighbours(history):
    del find_record(history, "verifiers_selected")["verifiers"][2:]


def copy_whole_windows(history):
    history.events["object_fetched"] *= 8
    history.events["feed_chunk_sent"] *= 8


def repeat_unused_feeds(history):
    history.events["feed_chunk_sent"] *= 16


def feed_closed_attempt(history):
    history.events["feed_chunk_sent"][0]["length"] = len(history.entries)


def feed_before_the_last_step(history):
    history.events["feed_chunk_sent"][0]["time"] = history.events["turn_started"][0]["time"]


def feed_summary_to_a_bank(history):
    history.events["feed_chunk_sent"][0]["has_summary"] = True


def feed_other_bytes(history):
    history.events["feed_received"][0]["digest"] = "0" * 64


def list_release_ids(history: RecordedHistory) -> list[int]:
    """Return the releases that reads were given, in order. The second one was flagged."""
    release_ids = (event["release_id"] for event in history.events["state_read"])
    return sorted(set(filter(None, release_ids)))


def read_older_release(history):
    older_id, newer_id = list_release_ids(history)[:2]
    event = next(item for item in history.events["state_read"] if item["release_id"] == newer_id)
    event["release_id"] = older_id


def export_older_release(history):
    history.events["model_exported"][0]["release_id"] = list_release_ids(history)[0]


def export_flagged_release(history):
    history.events["model_exported"][-1]["release_id"] = list_release_ids(history)[1]


def refuse_export_despite_a_release(history):
    history.events["export_refused"].append(
        history.events["model_exported"].pop() | {"release_id": None}
    )


def acknowledge_absent_command(history):
    history.events["command_acknowledged"][0]["action"]["reason"] = "never appended"


def acknowledge_undone_command(history):
    pause, resume = (
        next(item for item in history.events["command_acknowledged"] if item["action"] == action)
        for action in (PauseRing().model_dump(), ResumeRing().model_dump())
    )
    pause.update(start_time=resume["time"], time=resume["time"])


def apply_command_twice(history):
    record = find_record(history, "command_applied", 1)
    history.entries.append(history.entries[-1] | {"index": len(history.entries), "record": record})


def forge_command(history):
    find_record(history, "command_applied", 0)["command"]["signature"] = "0" * 128


def change_context(record, **fields):
    context = json.loads(urlsafe_b64decode(record["context"])) | fields
    record["context"] = urlsafe_b64encode(json.dumps(context).encode()).decode()


def raise_audit_limit(history):
    change_context(find_record(history, "attempt_opened", 20), audit_limit=0.65)


def repeat_base_without_spectral_limit(history):
    first, second = (find_record(history, "attempt_opened", index) for index in (19, 20))
    second["parent_id"] = first["parent_id"]
    change_context(second, spectral_limit=None)


def drop_stream_measurement(history):
    del find_record(history, "candidate_sealed")["stream"]


def lower_stream_limits(history):
    find_record(history, "candidate_sealed", 5)["stream"]["limits"] = [1e-9] * 4


def claim_unapplied_stream_factor(history):
    find_record(history, "candidate_sealed", 0)["stream"]["factor"] = 0.01


ALTERATIONS = [
    (drop_stream_measurement, "P4", "without a stream measurement"),
    (lower_stream_limits, "P4", "with the factor"),
    (claim_unapplied_stream_factor, "P4", "has scale"),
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
    (assign_two_neighbours, "P7", "by 2 seats"),
    (copy_whole_windows, "P8", "checkpoints a turn"),
    (repeat_unused_feeds, "P8", "checkpoints a turn"),
    (feed_closed_attempt, "P3", "the delta of the closed attempt"),
    (feed_before_the_last_step, "P3", "could withdraw"),
    (feed_summary_to_a_bank, "P5", "the stream summary"),
    (feed_other_bytes, "P3", "was fed another delta"),
    (read_older_release, "P3", "was served release"),
    (export_older_release, "P3", "was served release"),
    (export_flagged_release, "P3", "the flagged release"),
    (refuse_export_despite_a_release, "P3", "was served release None"),
    (acknowledge_absent_command, "P1", "never appended"),
    (acknowledge_undone_command, "P1", "is not applied"),
    (apply_command_twice, "P2", "1 calls applied"),
    (forge_command, "P2", "no operator signed"),
    (raise_audit_limit, "P4", "raises audit_limit"),
    (repeat_base_without_spectral_limit, "P4", "has no spectral_limit"),
]


def test_each_alteration_of_a_clean_history_is_found(tmp_path):
    async def train_and_flag_a_release(session: FaultSession) -> None:
        observer, operator = session.observer, session.operator
        await observer.wait_until("second release", lambda: len(observer.state.releases) == 2)
        release_id = observer.state.release.id
        await operator.pause_when_settled()
        await operator.export_release("bank-000")
        await operator.submit_command(FlagCheckpoint(checkpoint_id=release_id))
        await operator.export_release("bank-000")
        await operator.submit_command(ResumeRing())
        await observer.wait_for_turns(2)

    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")
    assert run_scenario(tmp_path, spec, train_and_flag_a_release).violations == []
    history = load_history(tmp_path)

    for alter, promise, description in ALTERATIONS:
        alter(altered_history := copy.deepcopy(history))
        violations = check_history(altered_history, tmp_path).violations
        assert any(
            item.promise == promise and description in item.description for item in violations
        ), alter.__name__

    delta_digest = find_record(history, "candidate_sealed", 0)["artifacts"]["delta"]
    (tmp_path / "replicas/replica-0/state/objects" / delta_digest).write_bytes(b"corrupt")
    assert [item.promise for item in check_history(history, tmp_path).violations] == ["P1"]


def test_checker_imports_nothing_from_the_protocol():
    for path in Path(history_package.__file__).parent.glob("*.py"):
        nodes = ast.walk(ast.parse(path.read_text()))
        modules = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
        is_independent = not any(module.startswith("ringvet.protocol") for module in modules)
        assert is_independent or path.name == "recorder.py", path
