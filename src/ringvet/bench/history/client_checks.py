"""What clients were told: releases, downloads and the acknowledgements of commands."""

import json
from collections import Counter, defaultdict
from math import inf

from ringvet.bench.history.event_checks import Timeline
from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel, LedgerView
from ringvet.bench.history.membership import Json


def list_views(model: LedgerModel, start: Timeline, end: Timeline, event: Json) -> list[LedgerView]:
    """Return the states from what start knew when a call began to what end knew after it."""
    first_length = min(start.get_length(event["start_time"]), len(model.views) - 1)
    return model.views[first_length : end.get_length(event["time"]) + 1]


def check_releases(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A read or an export gives the newest unflagged release, and none only if there is none."""
    timeline = Timeline(history.events["entry_applied"])
    answers = [
        (event, model.views[event["length"] : event["length"] + 1])
        for event in history.events["state_read"]
    ]
    answers += [
        (event, list_views(model, timeline, timeline, event))
        for event in history.events["model_exported"] + history.events["export_refused"]
    ]
    for event, views in answers:
        release_id, process = event["release_id"], event["process"]
        if release := model.attempts.get(release_id):
            known_length = max(event.get("length", 0), timeline.get_length(event["start_time"]))
            is_flagged = release.retired_index and release.retired_index < known_length
            description = f"{process} was served the flagged release {release_id}"
            yield from expect(not is_flagged, "P3", description)
        newest_ids = [view.release_id for view in views]
        if newest_ids:  # Otherwise the entries are lost, which check_observers reports.
            description = f"{process} was served release {release_id}, not {newest_ids[-1]}"
            yield from expect(release_id in newest_ids, "P3", description)


def check_downloads(history: RecordedHistory, model: LedgerModel) -> Violations:
    """No bank downloads an object while it is pruned, flagged or refused."""
    applied, roles = history.events["entry_applied"], model.members.roles
    overall = Timeline(applied)
    timelines = {
        name: Timeline(item for item in applied if item["process"] == name)
        for name in roles
        if roles[name] == "replica"
    }
    added_times = {event["target"]: event["time"] for event in history.events["replica_added"]}
    removed_times = {event["target"]: event["time"] for event in history.events["replica_removed"]}
    for event in history.events["object_fetched"]:
        if event["process"] in timelines:
            continue
        sources = (
            timeline
            for name, timeline in timelines.items()
            if added_times.get(name, -inf) < event["time"]
            if event["start_time"] < removed_times.get(name, inf)
        )
        # A download is not linearizable: it is stale only if every replica knew better.
        slowest = min(sources, key=lambda timeline: timeline.get_length(event["start_time"]))
        views = reversed(list_views(model, slowest, overall, event))
        is_served = any(event["digest"] in view.served_digests for view in views)
        description = f"{event['process']} was served the retired object {event['digest'][:16]}"
        yield from expect(is_served, "P3", description)


def is_in_effect(action: Json, view: LedgerView) -> bool:
    match action["type"]:
        case "pause_ring":
            return view.is_paused
        case "resume_ring" | "reset_reference":
            return not view.is_paused
        case "set_member_status":
            is_active = action["name"] not in view.inactive_members
            return is_active if action["status"] == "active" else not is_active
        case "flag_banks" | "withdraw_banks":
            return view.inactive_members.issuperset(action["names"])
    return True


def check_commands(history: RecordedHistory, model: LedgerModel) -> Violations:
    """An acknowledged command is in the ledger and took effect. No call is applied twice."""
    timeline = Timeline(history.events["entry_applied"])
    indices = defaultdict(list)
    for entry in history.entries:
        if command := entry["record"].get("command"):
            indices[json.dumps(command["action"], sort_keys=True)].append(entry["index"])
    for event in history.events["command_acknowledged"]:
        action = json.dumps(event["action"], sort_keys=True)
        is_applied = any(index < timeline.get_length(event["time"]) for index in indices[action])
        views = list_views(model, timeline, timeline, event)
        has_effect = any(is_in_effect(event["action"], view) for view in views)
        description = f"the acknowledged command {action} is not applied"
        yield from expect(is_applied and has_effect, "P1", description)
    submissions = history.events["command_submitted"]
    call_counts = Counter(json.dumps(event["action"], sort_keys=True) for event in submissions)
    for action, call_count in call_counts.items():
        description = f"{call_count} calls applied {action} {len(indices[action])} times"
        yield from expect(len(indices[action]) <= call_count, "P2", description)
