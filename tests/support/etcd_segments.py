"""Segments of etcd's WAL, written without etcd."""

from ringvet.bench.faults.torn_writes import encode_frame, encode_message
from ringvet.ledger.etcd_wal import RecordType


def create_entry_record(term, raft_index):
    return RecordType.ENTRY, encode_message({2: term, 3: raft_index, 4: b"request"})


def write_segment(data_directory, records, sequence_number=0, crc=0):
    """Write records after a segment that ended with crc, and return the new CRC."""
    path = data_directory / f"member/wal/{sequence_number:016x}-{0:016x}.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for record_type, data in [(RecordType.CRC, b""), *records]:
            frame, crc = encode_frame(record_type, data, crc)
            file.write(frame)
    return crc
