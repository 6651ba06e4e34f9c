"""Finding in etcd's output why it exited. etcd uses the same exit codes for every cause."""

import json
import re
from dataclasses import dataclass

MAX_MESSAGE_LENGTH = 400
# Collected by damaging the files of real members.
_CORRUPTION_PATTERN = re.compile(
    # Not the end of a path in an error of the system. Go's protobuf may use a no-break space.
    r"(?<![\w/.])(wal|walpb|snap|proto):[ \xa0]"
    r"|invalid database|checksum error|cannot use none as id"
    r"|failed to unmarshal mvccpb|read WAL.*unexpected EOF"
    r"|does not match with snapshot|of the backend is missing"
)
_DOWNGRADE_PATTERN = re.compile(r'invalid downgrade|version "[\d.]+" is not supported')
_REMOVAL_MESSAGE = "the member has been permanently removed from the cluster"
_CRASH_PATTERN = re.compile(r"panic: |unexpected fault address |fatal error: |flag provided ")
_FIRST_FRAME_PATTERN = re.compile(r"^(?!runtime\.|panic\()(\S+)\(.*\)$", re.MULTILINE)


@dataclass(frozen=True)
class ExitCause:
    message: str
    is_corruption: bool = False
    """etcd found its own files damaged. Nothing else justifies moving them."""
    is_downgrade: bool = False
    is_removed: bool = False
    """The cluster has replaced this member, so its files can never be used again."""


def _classify_message(message: str, is_database_fault: bool = False) -> ExitCause:
    return ExitCause(
        message[:MAX_MESSAGE_LENGTH],
        is_corruption=is_database_fault or bool(_CORRUPTION_PATTERN.search(message)),
        is_downgrade=bool(_DOWNGRADE_PATTERN.search(message)),
    )


def _format_event(event: dict[str, object]) -> str:
    keys = ("msg", "error", "determined-cluster-version")
    return ": ".join(str(event[key]) for key in keys if key in event)


def parse_exit_cause(output: str) -> ExitCause:
    """Return the first fatal error in the output of one run, or else its last line."""
    if _REMOVAL_MESSAGE in output:
        return ExitCause(_REMOVAL_MESSAGE, is_removed=True)
    lines, last_message = output.splitlines(), "no output"
    for index, line in enumerate(lines):
        if _CRASH_PATTERN.match(line):
            # bbolt has no checksums, so a damaged page makes it panic or read outside its map.
            frame = _FIRST_FRAME_PATTERN.search("\n".join(lines[index + 1 :]))
            is_in_bbolt = frame is not None and frame[1].startswith("go.etcd.io/bbolt")
            return _classify_message(line, is_in_bbolt and not line.startswith("fatal error"))
        try:
            event = dict(json.loads(line))
        except (ValueError, TypeError):
            last_message = line or last_message
            continue
        if event.get("level") in ("fatal", "panic"):
            return _classify_message(_format_event(event))
        last_message = _format_event(event)
    # A warning may quote a peer's error, so it is no evidence about this member's files.
    return ExitCause(last_message[:MAX_MESSAGE_LENGTH])
