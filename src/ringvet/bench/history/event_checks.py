"""The promises that need the events: what each process saw, stored, trained on and was served."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from math import inf

from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel, compute_entry_hash
from ringvet.bench.history.membership import Json


class Timeline:
    """The longest ledger that a set of observations had seen, as a function of time."""

    def __init__(self, events: Iterable[Json]) -> None:
        observations = sorted((event["time"], event["length"]) for event in events)
        self._times = [time for time, _ in observations]
        self._lengths = list(accumulate((length for _, length in observations), max))

    def get_length(self, time: float) -> int:
        count = bisect_left(self._times, time)
        return self._lengths[count - 1] if count else 0

    def get_first_time(self, index: int) -> float:
        """Return when the entry at index was first seen."""
        count = bisect_right(self._lengths, index)
        return float(self._times[count]) if count < len(self._times) else inf


def check_observers(history: RecordedHistory) -> Violations:
    """Whatever any process saw is a prefix of the final ledger, and no read returns the past."""
    hashes = [compute_entry_hash(entry) for entry in history.entries]
    timeline = Timeline(history.events["entry_applied"])
    reported: set[tuple[str, int]] = set()
    for event in history.events["entry_applied"] + history.events["state_read"]:
        index, process = event["length"] - 1, event["process"]
        if (process, index) in reported or hashes[index : index + 1] == [event["hash"]]:
            continue
        reported.add((process, index))
        yield from expect(index < len(hashes), "P1", f"entry {index}, seen by {process}, is lost")
        yield from expect(index >= len(hashes), "P2", f"{process} saw another entry {index}")
    for event in history.events["state_read"]:
        known_length = timeline.get_length(event["start_time"])
        description = f"{event['process']} read {event['length']} entries after {known_length}"
        yield from expect(event["length"] >= known_length, "P2", description)


def find_durable_times(history: RecordedHistory) -> defaultdict[str, dict[str, float]]:
    """Return, by digest and process, when an object and its directory were first synced."""
    file_times: dict[tuple[str, str, str], float] = {}
    for event in history.events["object_synced"]:
        file_times.setdefault(
            (event["process"], event["directory"], event["digest"]), event["time"]
        )
    durable_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for event in history.events["directory_synced"]:
        for digest in event["digests"]:
            if file_times.get((event["process"], event["directory"], digest), inf) < event["time"]:
                durable_times[digest].setdefault(event["process"], event["time"])
    return durable_times


def check_durability(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A majority of replicas had synced each delta before anyone saw it accepted."""
    timeline = Timeline(history.events["entry_applied"])
    durable_times = find_durable_times(history)
    for attempt in model.attempts.values():
        digest = attempt.delta_digest
        if attempt.is_accepted and attempt.closed_index and digest:
            accept_time = timeline.get_first_time(attempt.closed_index)
            replicas = model.members.list_replicas_at(attempt.closed_index)
            count = sum(durable_times[digest].get(name, inf) < accept_time for name in replicas)
            description = (
                f"checkpoint {attempt.id} was accepted when {count} replicas had synced it"
            )
            yield from expect(2 * count > len(replicas), "P1", description)


def check_bases(history: RecordedHistory, model: LedgerModel) -> Violations:
    """Both ends of every sealed turn trained from the weights that the ledger names."""
    timeline = Timeline(history.events["entry_applied"])
    load_times = defaultdict(list)
    for event in history.events["backbone_loaded"]:
        load_times[event["digest"]].append(event["time"])
        description = f"{event['process']} trained weights other than its base"
        yield from expect(event["digest"] == event["base_digest"], "P3", description)
    for attempt in model.attempts.values():
        if attempt.kind == "train" and attempt.is_accepted and attempt.closed_index:
            accept_time = timeline.get_first_time(attempt.closed_index)
            is_loaded = min(load_times[model.get_parent_digest(attempt)], default=inf) < accept_time
            yield from expect(is_loaded, "P3", f"no leader loaded the base of attempt {attempt.id}")
    for event in history.events["turn_started"]:
        if turn := model.attempts.get(event["attempt_id"]):
            is_base = event["base_digest"] == model.get_parent_digest(turn)
            yield from expect(is_base, "P3", f"attempt {turn.id} was trained on other weights")


def check_verdicts(history: RecordedHistory, model: LedgerModel) -> Violations:
    """Every pass vote on an accepted checkpoint came from scoring those very weights.

    A restore needs no new score only if its weights are those of its accepted parent.
    """
    scored = {(event["process"], event["digest"]) for event in history.events["candidate_scored"]}
    for attempt in model.attempts.values():
        if attempt.kind == "restore" and attempt.is_accepted:
            is_same = attempt.candidate["digest"] == model.get_parent_digest(attempt)
            yield from expect(is_same, "P4", f"restore {attempt.id} has weights that nobody scored")
            continue
        for verdict in attempt.decision.get("verdicts", ()) if attempt.is_accepted else ():
            is_scored = (verdict["signer"], verdict["digest"]) in scored
            description = f"{verdict['signer']} passed checkpoint {attempt.id} without scoring it"
            yield from expect(is_scored or not verdict["assessment"]["passed"], "P4", description)


def check_end_layers(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A bank trains and exports with the end layers of its newest turn in the backbone.

    A bank whose disk lost that version may use an older one in the backbone, or the seed's. So
    may a bank whose older version was trained in at least as many turns as its newest.
    """
    trained = {event["attempt_id"]: event for event in history.events["turn_trained"]}
    started = history.events["turn_started"]
    seed_digest = started[0]["end_layers_digest"] if started else None
    uses = [
        (event, model.attempts[event["attempt_id"]].opening["parent_id"])
        for event in started
        if event["attempt_id"] in model.attempts
    ]
    releases = {item.candidate["digest"]: item.id for item in model.list_accepted_releases()}
    for event in history.events["model_exported"]:
        is_release = event["weights_digest"] in releases
        is_valid = is_release or event["weights_digest"] is event["release_id"] is None
        yield from expect(is_valid, "P3", f"{event['process']} exported unreleased weights")
        if is_release:
            uses.append((event, releases[event["weights_digest"]]))
    loss_times = defaultdict(list)
    for event in history.events["disk_damaged"]:
        loss_times[event["target"]].append(event["time"])
    for event, checkpoint_id in uses:
        bank, allowed_digests = event["process"], set()
        turns = [
            turn for turn in model.iterate_turns(checkpoint_id) if turn.opening["bank"] == bank
        ]
        turn_counts: dict[int | None, int] = {}
        for turn in reversed(turns):
            start_id = turn.candidate["completion"]["end_layer_attempt_id"]
            turn_counts[turn.id] = turn_counts.get(start_id, 0) + 1
        allowed_digests |= {
            trained[turn.id]["end_layers_digest"]
            for turn in turns
            if turn_counts[turn.id] >= turn_counts[turns[0].id]
        }
        for turn_id in (turn.id for turn in turns):
            allowed_digests.add(trained[turn_id]["end_layers_digest"])
            if not any(
                trained[turn_id]["time"] < time < event["time"] for time in loss_times[bank]
            ):
                break
        else:
            allowed_digests.add(seed_digest)
        description = f"{bank} used end layers that are out of step with checkpoint {checkpoint_id}"
        yield from expect(event["end_layers_digest"] in allowed_digests, "P6", description)


def check_training_rows(history: RecordedHistory) -> Violations:
    """A turn trains on its bank's newest admitted data file, which its row count identifies.

    A file may be used from the start_time of its data_file_admitted event, and must be by its time.
    """
    timeline = Timeline(history.events["entry_applied"])
    for event in history.events["turn_started"]:
        bank, open_time = event["process"], timeline.get_first_time(event["attempt_id"])
        files = [
            item
            for item in history.events["data_file_admitted"]
            if item["process"] == bank and item["start_time"] < event["time"]
        ]
        if loaded_count := sum(item["time"] < open_time for item in files):
            counts = [item["legitimate_count"] for item in files[loaded_count - 1 :]]
            description = (
                f"{bank} trained attempt {event['attempt_id']} on a file with "
                f"{event['legitimate_count']} legitimate rows, not {counts[-1]}"
            )
            yield from expect(event["legitimate_count"] in counts, "data", description)


def measure_checkpoint_traffic(history: RecordedHistory, model: LedgerModel) -> float:
    """Return the bytes that banks downloaded per candidate, in whole checkpoints (P8).

    Feeds count whether or not a bank used them.
    Each bank process starts without weights, so its first checkpoint is not charged to a turn.
    """
    banks = {name for name, role in model.members.roles.items() if role == "bank"}
    downloads = [event for event in history.events["object_fetched"] if event["process"] in banks]
    sizes = Counter(event["byte_count"] for event in downloads)
    candidate_count = sum(bool(attempt.candidate) for attempt in model.attempts.values())
    total_bytes = sum(size * count for size, count in sizes.items())
    chunks = history.events["feed_chunk_sent"]
    total_bytes += sum(event["byte_count"] for event in chunks if event["target"] in banks)
    process_count = len({(event["process"], event["pid"]) for event in downloads})
    return float(total_bytes / max(sizes, default=1) - process_count) / candidate_count
