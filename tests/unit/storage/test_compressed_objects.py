"""Large objects are compressed on disk, and named by the digest of their content."""

import resource
import tracemalloc

import numpy as np
import pytest
import zstandard

from ringvet.bench.history.storage_checks import find_intact_objects
from ringvet.storage import buffers
from ringvet.storage.objects import (
    MIN_COMPRESSED_BYTES,
    ObjectStore,
    ObjectUnavailableError,
    hash_object,
)

CONTENT = np.random.default_rng(0).integers(0, 4, MIN_COMPRESSED_BYTES + 1, np.uint8).tobytes()


def test_large_object_is_stored_as_a_standard_frame(tmp_path):
    store = ObjectStore(tmp_path)

    path = store.get_path(digest := store.put(CONTENT))

    assert digest == hash_object(CONTENT) and path.stat().st_size < len(CONTENT) / 3
    assert zstandard.decompress(path.read_bytes()) == CONTENT == bytes(store.get(digest))
    assert not store.get(digest).readonly
    assert find_intact_objects(tmp_path) == {digest: path}


@pytest.mark.parametrize("content", [CONTENT, zstandard.compress(CONTENT)], ids=["plain", "frame"])
def test_file_with_the_digest_of_its_own_bytes_is_returned_as_it_is(tmp_path, content):
    store = ObjectStore(tmp_path)
    store.get_path(digest := hash_object(content)).write_bytes(content)

    assert bytes(store.get(digest)) == content


def test_damaged_frame_is_unavailable_or_intact(tmp_path):
    store = ObjectStore(tmp_path)
    path = store.get_path(digest := store.put(CONTENT))
    frame, failure_count = path.read_bytes(), 0
    damaged_frames = [frame[:length] for length in (0, 4, 7, len(frame) // 2, len(frame) - 1)]
    for index in (*range(14), len(frame) // 2):
        for mask in (0x01, 0x40, 0xC0):
            damaged_frames.append(frame[:index] + bytes([frame[index] ^ mask]) + frame[index + 1 :])

    for damaged_frame in damaged_frames:
        path.write_bytes(damaged_frame)
        try:
            assert bytes(store.get(digest)) == CONTENT
        except ObjectUnavailableError:
            failure_count += 1

    assert failure_count >= len(damaged_frames) - 6  # A larger declared size or window is harmless.


@pytest.mark.parametrize("declared_size", [1 << 60, (1 << 64) - 1])
def test_frame_with_an_impossible_size_is_renamed_as_corrupt(tmp_path, declared_size):
    store = ObjectStore(tmp_path)
    path = store.get_path(digest := store.put(CONTENT))
    frame = path.read_bytes()
    path.write_bytes(frame[:4] + b"\xc0" + frame[5:6] + declared_size.to_bytes(8, "little") + frame)

    with pytest.raises(ObjectUnavailableError, match="does not match"):
        store.get(digest)

    assert store.list_file_names() == {f"{digest}.corrupt"}


def test_object_with_the_highest_compression_ratio_is_read(tmp_path):
    store, content = ObjectStore(tmp_path), bytes(4 * MIN_COMPRESSED_BYTES)

    assert bytes(store.get(store.put(content))) == content


def test_compressed_file_that_was_read_during_its_copy_is_recovered(tmp_path):
    store = ObjectStore(tmp_path)
    path = store.get_path(digest := store.put(CONTENT))
    frame = path.read_bytes()
    with path.open("wb", buffering=0) as file:
        file.write(frame[:1000])
        with pytest.raises(ObjectUnavailableError, match="does not match"):
            store.get(digest)
        file.write(frame[1000:])

    store.recover_completed_copy(digest)

    assert bytes(store.get(digest)) == CONTENT


def test_frames_of_different_sizes_share_one_recycled_buffer(tmp_path):
    store, generator = ObjectStore(tmp_path), np.random.default_rng(0)
    size = 2 * MIN_COMPRESSED_BYTES
    buffers.release_free_buffers()

    for value_count in (32, 64, 128):
        store.get(store.put(generator.integers(0, value_count, size, np.uint8).tobytes()))

    assert [key for key, spare in buffers._free_buffers.items() if spare] == [size]


def test_incompressible_object_is_written_and_read_without_a_second_copy(tmp_path):
    store, content = ObjectStore(tmp_path), np.random.default_rng(0).bytes(8 * MIN_COMPRESSED_BYTES)
    tracemalloc.start()
    try:
        data = store.get(store.put(content))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert bytes(data) == content and peak_bytes < len(content) / 2


def test_disk_that_fills_during_compression_leaves_no_object(tmp_path):
    store, limits = ObjectStore(tmp_path), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(CONTENT) // 8, limits[1]))
    try:
        with pytest.raises(OSError, match="File too large"):
            store.put(CONTENT)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    assert store.list_file_names() == set()
    assert bytes(store.get(store.put(CONTENT))) == CONTENT
