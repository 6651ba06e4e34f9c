"""What a power loss leaves of a log write that was never synced, and so never acknowledged."""

import random
from pathlib import Path

import google_crc32c

from ringvet.ledger.etcd_wal import (
    FRAME_HEADER_BYTES,
    LogPosition,
    RecordType,
    iterate_records,
)

SECTOR_BYTES = 512
WRITE_SECTOR_COUNT = 8
SQLITE_WAL_HEADER_BYTES = 32


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def encode_message(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(number << 3) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | 2) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def encode_frame(record_type: RecordType, data: bytes, previous_crc: int) -> tuple[bytes, int]:
    """Return a frame of etcd's WAL, and the CRC that the next frame continues."""
    crc = google_crc32c.extend(previous_crc, data)
    record = encode_message({1: record_type, 2: crc, 3: data})
    padding_size = -len(record) % FRAME_HEADER_BYTES
    header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
    return header.to_bytes(FRAME_HEADER_BYTES, "little") + record + bytes(padding_size), crc


def tear_raft_log(data_directory: Path, position: LogPosition, generator: random.Random) -> None:
    """Append a Raft entry at position, with zeros in one sector or from one sector onwards."""
    if not (records := list(iterate_records(data_directory))):
        return
    last, request = records[-1], generator.randbytes(WRITE_SECTOR_COUNT * SECTOR_BYTES)
    entry = encode_message({2: position.term, 3: position.raft_index, 4: request})
    frame = bytearray(encode_frame(RecordType.ENTRY, entry, last.crc)[0])
    start = generator.randrange(1, WRITE_SECTOR_COUNT) * SECTOR_BYTES
    start -= last.end_offset % SECTOR_BYTES
    stop = generator.choice((start + SECTOR_BYTES, len(frame)))
    frame[start:stop] = bytes(stop - start)
    with last.segment.open("r+b") as file:
        file.seek(last.end_offset)
        file.write(frame)


def tear_sqlite_log(database_path: Path, generator: random.Random) -> None:
    """Append the first sectors of a frame to the database's WAL, if it has one."""
    if (path := Path(f"{database_path}-wal")).exists():
        frames = path.read_bytes()[SQLITE_WAL_HEADER_BYTES:]
        with path.open("ab") as file:
            file.write(frames[: generator.randrange(1, WRITE_SECTOR_COUNT) * SECTOR_BYTES])
