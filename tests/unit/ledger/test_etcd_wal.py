import pytest

from ringvet.bench.faults.torn_writes import encode_message
from ringvet.ledger.etcd_wal import RecordType, iterate_records, read_log_position
from tests.support.etcd_segments import create_entry_record, write_segment


def test_position_ends_before_any_damaged_byte_of_a_record(tmp_path):
    write_segment(tmp_path, [create_entry_record(2, index) for index in (1, 2, 3)])
    record = list(iterate_records(tmp_path))[2]
    content = record.segment.read_bytes()
    start = content.index(record.data)
    for offset in range(start, start + len(record.data)):
        damaged = bytearray(content)
        damaged[offset] ^= 1
        record.segment.write_bytes(damaged)

        assert read_log_position(tmp_path)[:2] == (2, 1)


@pytest.mark.parametrize(("crc_error", "expected_index"), [(0, 2), (1, 1)])
def test_segment_counts_only_if_it_continues_the_previous_crc(tmp_path, crc_error, expected_index):
    crc = write_segment(tmp_path, [create_entry_record(2, 1)], crc=12345)
    write_segment(tmp_path, [create_entry_record(2, 2)], sequence_number=1, crc=crc ^ crc_error)

    assert read_log_position(tmp_path)[:2] == (2, expected_index)


@pytest.mark.parametrize(("commit_index", "expected"), [(1, (2, 1)), (900, (3, 900))])
def test_snapshot_counts_only_once_the_commit_index_reaches_it(tmp_path, commit_index, expected):
    snapshot = (RecordType.SNAPSHOT, encode_message({1: 900, 2: 3}))
    state = (RecordType.STATE, encode_message({1: 3, 3: commit_index}))
    write_segment(tmp_path, [create_entry_record(2, 1), snapshot, state])

    assert read_log_position(tmp_path)[:2] == expected
