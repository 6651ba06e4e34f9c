"""The ledger's keys and transactions in etcd, on the generated stubs."""

import asyncio
import re
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import grpc
from aetcd.rpc import rpc_pb2 as rpc
from aetcd.rpc import rpc_pb2_grpc as stubs

from ringvet.ledger.ledger import (
    CorruptEntryError,
    LedgerUnavailableError,
    add_checksum,
    strip_checksum,
)
from ringvet.protocol.document import Document

# JSON escapes the NUL byte, so no entry contains this prefix, and etcd_wal can search for it.
ENTRY_KEY_PREFIX = b"entry\0"
ENTRY_INDEX_DIGITS = 12
ENTRY_KEY_PATTERN = re.compile(re.escape(ENTRY_KEY_PREFIX) + rb"(\d{%d})" % ENTRY_INDEX_DIGITS)
LENGTH_KEY = b"head/length"
MALFORMED_LENGTH = 10 ** (ENTRY_INDEX_DIGITS - 1)
"""Replaces a value that is no number, which is then detected and repaired as too high a length."""
TERM_KEY = b"head/term"
BARRIER_KEY = b"barrier"
REPLACEMENT_KEY = b"member-replacement"
REQUEST_TIMEOUT_SECONDS = 1.0
BULK_TIMEOUT_SECONDS = 20.0
CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.keepalive_permit_without_calls", 0),  # etcd closes a connection that pings while idle.
)


class Term(Document):
    """One replica's claim to lead. Appends compare its revision, which fences earlier leaders.

    Comparing its value would give other results at a member whose copy is damaged.
    """

    replica: str
    nonce: str


class MemberReplacement(Document):
    old_member_id: int
    peer_url: str
    """Of the new member."""


@dataclass(frozen=True)
class LedgerHead:
    length: int
    term: Term | None
    term_revision: int
    """The etcd revision that wrote term, or 0."""


@dataclass(frozen=True)
class LastAppend:
    revision: int
    index: int
    entry: bytes


@dataclass(frozen=True)
class EtcdMember:
    member_id: int
    name: str
    """Empty until the member has published it through Raft."""
    peer_urls: list[str]


@dataclass(frozen=True)
class DatabaseUsage:
    file_bytes: int
    used_bytes: int
    has_space_alarm: bool


def _parse_length(value: bytes | None) -> int:
    if value is None:
        return 0
    return int(value) if re.fullmatch(rb"[1-9]\d*", value) else MALFORMED_LENGTH


def _parse_term(value: bytes | None) -> Term | None:
    if value is None:
        return None
    with suppress(ValueError):
        return Term.model_validate_json(value)
    return Term(replica="", nonce=value.hex())  # No replica holds it, so a claim can replace it.


def _format_entry_key(index: int) -> bytes:
    return b"%s%0*d" % (ENTRY_KEY_PREFIX, ENTRY_INDEX_DIGITS, index)


def decode_entries(values: Mapping[bytes, bytes]) -> dict[int, bytes]:
    """Return the intact ledger entries among the keys of values, by index."""
    entries = {}
    for key, value in values.items():
        if match := ENTRY_KEY_PATTERN.fullmatch(key):
            with suppress(CorruptEntryError):
                entries[int(match[1])] = strip_checksum(int(match[1]), value)
    return entries


def _compare_value(key: bytes, value: bytes | None) -> Any:
    """Return the condition that key holds value, or that it does not exist for None."""
    if value is None:
        return rpc.Compare(key=key, target=rpc.Compare.VERSION, version=0)
    return rpc.Compare(key=key, target=rpc.Compare.VALUE, value=value)


def _compare_revision(key: bytes, revision: int) -> Any:
    """Return the condition that key was last written at revision, or does not exist for 0."""
    return rpc.Compare(key=key, target=rpc.Compare.MOD, mod_revision=revision)


def _put_value(key: bytes, value: bytes) -> Any:
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))


async def _call(method: Any, request: Any, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> Any:
    try:
        return await method(request, timeout=timeout_seconds)
    except grpc.aio.AioRpcError as error:
        raise LedgerUnavailableError(f"etcd: {error.code().name}") from error


class EtcdClient:
    """Talks to one member. A write that raises LedgerUnavailableError may still commit."""

    def __init__(self, channel: grpc.aio.Channel) -> None:
        self._kv = stubs.KVStub(channel)
        self._watch = stubs.WatchStub(channel)
        self._cluster = stubs.ClusterStub(channel)
        self._maintenance = stubs.MaintenanceStub(channel)

    async def read_head(self) -> LedgerHead:
        """Return the linearizable length and term."""
        response = await _call(self._kv.Range, rpc.RangeRequest(key=b"head/", range_end=b"head0"))
        values = {item.key: item.value for item in response.kvs}
        return LedgerHead(
            _parse_length(values.get(LENGTH_KEY)),
            _parse_term(values.get(TERM_KEY)),
            next((item.mod_revision for item in response.kvs if item.key == TERM_KEY), 0),
        )

    async def verify_length(self, length: int) -> None:
        """Raise CorruptEntryError if this member holds length, and its entries end elsewhere.

        An append writes both in one transaction, and delete_entries removes only a prefix.
        """
        end_key = _format_entry_key(10**ENTRY_INDEX_DIGITS - 1)
        ranges = [rpc.RangeRequest(key=LENGTH_KEY)] + [
            rpc.RangeRequest(key=_format_entry_key(start), range_end=end_key, count_only=True)
            for start in (0, max(0, length - 1))
        ]
        request = rpc.TxnRequest(success=[rpc.RequestOp(request_range=item) for item in ranges])
        responses = (await _call(self._kv.Txn, request)).responses
        head, all_entries, last_entries = (item.response_range for item in responses)
        stored_length = {item.key: item.value for item in head.kvs}.get(LENGTH_KEY)
        is_current = _parse_length(stored_length) == length
        if is_current and all_entries.count and last_entries.count != min(length, 1):
            raise CorruptEntryError(f"etcd's entries do not end at its length {length}")

    async def read_last_append(self) -> LastAppend | None:
        """Return the last entry that was written with the length, if all of those are intact.

        A damaged key keeps its revision, so an entry cannot be overlooked because of its key.
        """
        heads = (await _call(self._kv.Range, rpc.RangeRequest(key=LENGTH_KEY))).kvs
        if not heads:
            return None
        revision = heads[0].mod_revision
        request = rpc.RangeRequest(
            key=b"\0", range_end=b"\0", min_mod_revision=revision, max_mod_revision=revision
        )
        items = (await _call(self._kv.Range, request, BULK_TIMEOUT_SECONDS)).kvs
        append = None
        for item in (item for item in items if item.key != LENGTH_KEY):
            if not (match := ENTRY_KEY_PATTERN.fullmatch(item.key)):
                return None
            append = LastAppend(revision, int(match[1]), strip_checksum(int(match[1]), item.value))
        return append

    async def repeat_append(self, append: LastAppend) -> bool:
        """Write the entry and the length of append again, unless a later append has followed."""
        value = add_checksum(append.index, append.entry)
        request = rpc.TxnRequest(
            compare=[_compare_revision(LENGTH_KEY, append.revision)],
            success=[
                _put_value(_format_entry_key(append.index), value),
                _put_value(LENGTH_KEY, b"%d" % (append.index + 1)),
            ],
        )
        return bool((await _call(self._kv.Txn, request)).succeeded)

    async def read_entries(self, start: int, stop: int) -> list[bytes]:
        """Return entries below a length that this member has reported, so it has applied them."""
        values = await self._read_entry_values(start, stop)
        return [
            strip_checksum(index, values.get(_format_entry_key(index), b""))
            for index in range(start, stop)
        ]

    async def read_copies(self, start: int, stop: int) -> list[bytes]:
        """Like read_entries, but omit the deleted and the corrupt entries."""
        return list(decode_entries(await self._read_entry_values(start, stop)).values())

    async def _read_entry_values(self, start: int, stop: int) -> dict[bytes, bytes]:
        request = rpc.RangeRequest(
            key=_format_entry_key(start), range_end=_format_entry_key(stop), serializable=True
        )
        response = await _call(self._kv.Range, request, BULK_TIMEOUT_SECONDS)
        return {item.key: item.value for item in response.kvs}

    async def append_entries(
        self,
        start: int,
        entries: Sequence[bytes],
        term_revision: int | None,
        timeout_seconds: float,
        skipped_count: int = 0,
    ) -> bool:
        """Append if the length is start and term_revision is current. None skips that check.

        Return whether the ledger now holds entries, which makes a retry commit exactly once.
        With a skipped_count, the length must be that much lower, and those entries stay absent.
        """
        length, stop = start - skipped_count, start + len(entries)
        values = [add_checksum(index, entry) for index, entry in enumerate(entries, start)]
        conditions = [_compare_value(LENGTH_KEY, b"%d" % length if length else None)]
        if term_revision is not None:
            conditions.append(_compare_revision(TERM_KEY, term_revision))
        keys = [_format_entry_key(index) for index in range(start, stop)]
        request = rpc.TxnRequest(
            compare=conditions,
            success=[*map(_put_value, keys, values), _put_value(LENGTH_KEY, b"%d" % stop)],
            failure=[rpc.RequestOp(request_range=rpc.RangeRequest(key=keys[-1]))],
        )
        response = await _call(self._kv.Txn, request, timeout_seconds)
        if response.succeeded:
            return True
        return [item.value for item in response.responses[0].response_range.kvs] == values[-1:]

    async def delete_entries(self, stop: int, wait_for_compaction: bool = False) -> None:
        """Delete the entries before index stop, and free every old revision. The length stays."""
        timeout_seconds = BULK_TIMEOUT_SECONDS if wait_for_compaction else REQUEST_TIMEOUT_SECONDS
        request = rpc.DeleteRangeRequest(key=ENTRY_KEY_PREFIX, range_end=_format_entry_key(stop))
        revision = (await _call(self._kv.DeleteRange, request, timeout_seconds)).header.revision
        request = rpc.CompactionRequest(revision=revision, physical=wait_for_compaction)
        with suppress(LedgerUnavailableError):  # Also raised if revision is compacted already.
            await _call(self._kv.Compact, request, timeout_seconds)

    async def replace_term(self, expected_revision: int, term: Term) -> bool:
        return await self._replace_value(TERM_KEY, expected_revision, term)

    async def read_replacement(self) -> tuple[MemberReplacement | None, int]:
        """Return the last replacement that was begun, and its revision or 0."""
        for item in (await _call(self._kv.Range, rpc.RangeRequest(key=REPLACEMENT_KEY))).kvs:
            with suppress(ValueError):
                return MemberReplacement.model_validate_json(item.value), item.mod_revision
            return None, item.mod_revision
        return None, 0

    async def store_replacement(self, expected_revision: int, value: MemberReplacement) -> bool:
        return await self._replace_value(REPLACEMENT_KEY, expected_revision, value)

    async def _replace_value(self, key: bytes, expected_revision: int, value: Document) -> bool:
        request = rpc.TxnRequest(
            compare=[_compare_revision(key, expected_revision)],
            success=[_put_value(key, value.to_bytes())],
        )
        return bool((await _call(self._kv.Txn, request)).succeeded)

    async def watch_length(self) -> AsyncIterator[int]:
        """Yield each later length, until the stream fails with LedgerUnavailableError."""
        call = self._watch.Watch()
        try:
            await call.write(
                rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=LENGTH_KEY))
            )
            # A read that waits for the metadata itself loses its cancellation if the call fails.
            await call.initial_metadata()
            while (response := await call.read()) is not grpc.aio.EOF and not response.canceled:
                if response.events:
                    yield _parse_length(response.events[-1].kv.value)
        except (grpc.aio.AioRpcError, asyncio.InvalidStateError) as error:
            raise LedgerUnavailableError(f"the watch on etcd failed: {error}") from error
        finally:
            call.cancel()

    async def write_barrier(self) -> None:
        """Commit a write. The members that acknowledge it hold every earlier committed write."""
        await _call(self._kv.Put, rpc.PutRequest(key=BARRIER_KEY), 2 * REQUEST_TIMEOUT_SECONDS)

    async def list_members(self) -> list[EtcdMember]:
        response = await _call(self._cluster.MemberList, rpc.MemberListRequest())
        return [EtcdMember(item.ID, item.name, list(item.peerURLs)) for item in response.members]

    async def add_member(self, peer_url: str) -> None:
        await _call(self._cluster.MemberAdd, rpc.MemberAddRequest(peerURLs=[peer_url]))

    async def remove_member(self, member_id: int) -> None:
        await _call(self._cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member_id))

    async def update_peer_url(self, member_id: int, url: str) -> None:
        request = rpc.MemberUpdateRequest(ID=member_id, peerURLs=[url])
        await _call(self._cluster.MemberUpdate, request)

    async def get_raft_leader_id(self) -> int:
        return int((await _call(self._maintenance.Status, rpc.StatusRequest())).leader)

    async def get_commit_index(self) -> int:
        return int((await _call(self._maintenance.Status, rpc.StatusRequest())).raftIndex)

    async def move_raft_leader(self, member_id: int) -> None:
        """Transfer Raft leadership. Only the current Raft leader accepts this call."""
        request = rpc.MoveLeaderRequest(targetID=member_id)
        await _call(self._maintenance.MoveLeader, request, 3 * REQUEST_TIMEOUT_SECONDS)

    async def get_usage(self) -> DatabaseUsage:
        status = await _call(self._maintenance.Status, rpc.StatusRequest())
        has_space_alarm = any("NOSPACE" in error for error in status.errors)
        return DatabaseUsage(status.dbSize, status.dbSizeInUse, has_space_alarm)

    async def defragment(self) -> None:
        await _call(self._maintenance.Defragment, rpc.DefragmentRequest(), BULK_TIMEOUT_SECONDS)

    async def disarm_space_alarms(self) -> None:
        """Include those of other members, which may be down. One that is full raises it again."""
        alarm, request = self._maintenance.Alarm, rpc.AlarmRequest
        for item in (await _call(alarm, request(action=request.GET, alarm=rpc.NOSPACE))).alarms:
            await _call(
                alarm, request(action=request.DEACTIVATE, memberID=item.memberID, alarm=rpc.NOSPACE)
            )
