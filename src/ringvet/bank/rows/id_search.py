"""Finds which spellings of many ids a store has, far faster than hash_ids could try them.

The blake3 package takes one message for each call. These kernels compute the same keyed BLAKE3
for many messages at once. They only select spellings, and every key still comes from hash_ids.
"""

from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.hashing import prefix_length
from ringvet.model.compilation import compile_kernel

_LANE_COUNT, _BLOCK_BYTES, _CHUNK_BYTES = 128, 64, 1024
_IV = np.array([0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A], np.uint32)
_CHUNK_START, _CHUNK_END, _ROOT, _KEYED_HASH = 1, 2, 8, 16
_PERMUTATION = np.array([2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8])
_ROUND_COUNT = 7

_Words = NDArray[np.uint32]


def _create_schedule() -> NDArray[np.uint8]:
    """Return the 4 state indexes and 2 message indexes of each call of BLAKE3's function G."""
    steps, order = [], np.arange(16)
    for _ in range(_ROUND_COUNT):
        for step, words in enumerate(order.reshape(8, 2)):
            steps.append([4 * row + (step + row * (step // 4)) % 4 for row in range(4)] + [*words])
        order = order[_PERMUTATION]
    return np.array(steps, np.uint8)


_SCHEDULE = _create_schedule()


class IdSearch:
    def __init__(self, id_key: bytes, known_keys: pl.Series) -> None:
        self._key_words = np.frombuffer(id_key, "<u4").copy()
        self._sorted_keys = np.sort(known_keys.to_numpy())
        self._bloom_filter = np.zeros(1 << (len(known_keys) // 4).bit_length(), np.uint64)
        _fill_bloom_filter(self._bloom_filter, self._sorted_keys)

    def mask_combinations(
        self, texts: Sequence[pl.Series], combinations: NDArray[np.intp]
    ) -> NDArray[np.bool_]:
        """Return which combinations give a known key for any row of texts, or are too long to tell.

        A combination has one index into texts for each part of an id. A null text is no id.
        """
        frame = pl.concat([*texts, pl.Series(["padding"])]).to_frame()  # For the last word read.
        parts = frame.select(prefix_length(pl.first()).fill_null("")).to_series().rechunk()
        _, offsets, content = parts.to_arrow(compat_level=pl.CompatLevel.oldest()).buffers()
        # An odd number of cache lines for each lane keeps the lanes from sharing cache sets.
        messages = np.zeros((_LANE_COUNT, (_CHUNK_BYTES + _BLOCK_BYTES) // 4), np.uint32)
        return _search_combinations(  # type: ignore[no-any-return]
            _view_unaligned_words(np.frombuffer(content, np.uint8)),
            np.frombuffer(offsets, np.int64, len(parts)),
            messages,
            _view_unaligned_words(messages),
            combinations * len(texts[0]),
            len(texts[0]),
            self._key_words,
            self._bloom_filter,
            self._sorted_keys,
        )


def _view_unaligned_words(array: NDArray[np.unsignedinteger]) -> NDArray[np.uint64]:
    """Return a view whose element i has the 8 bytes from offset i, to copy that many at once."""
    return np.ndarray(array.nbytes - 7, np.uint64, array, strides=(1,))


@compile_kernel()
def _locate_bits(key: np.uint64, word_count: int) -> tuple[np.uint64, np.uint64]:
    """Return the index of key's word in the Bloom filter, and the mask of its 4 bits."""
    mask = np.uint64(0)
    for shift in (40, 46, 52, 58):
        mask |= np.uint64(1) << (key >> np.uint64(shift) & np.uint64(63))
    return key & np.uint64(word_count - 1), mask


@compile_kernel()
def _fill_bloom_filter(bloom_filter: NDArray[np.uint64], keys: NDArray[np.uint64]) -> None:
    for key in keys:
        index, mask = _locate_bits(key, len(bloom_filter))
        bloom_filter[index] |= mask


@compile_kernel(inline="always")
def _rotate_right(word: np.uint32, bit_count: int) -> np.uint32:
    return np.uint32(np.uint32(word) >> bit_count | np.uint32(word) << (32 - bit_count))


@compile_kernel()
def _mix_state(state: _Words, block: _Words) -> None:
    """Apply all rounds. Both arguments are [word, lane], so that the inner loop is vectorized."""
    for step in _SCHEDULE:
        first, second = state[step[0]], state[step[1]]
        third, fourth = state[step[2]], state[step[3]]
        x, y = block[step[4]], block[step[5]]
        for lane in range(len(x)):
            a, b, c, d = first[lane], second[lane], third[lane], fourth[lane]
            a = np.uint32(a + b + x[lane])
            d = _rotate_right(d ^ a, 16)
            c = np.uint32(c + d)
            b = _rotate_right(b ^ c, 12)
            a = np.uint32(a + b + y[lane])
            d = _rotate_right(d ^ a, 8)
            c = np.uint32(c + d)
            first[lane], second[lane] = a, _rotate_right(b ^ c, 7)
            third[lane], fourth[lane] = c, d


@compile_kernel()
def _hash_messages(
    messages: _Words, lengths: NDArray[np.int64], key_words: _Words, keys: NDArray[np.uint64]
) -> None:
    """Write the hash of each of messages, whose last block has zeros beyond its length in bytes."""
    state, block = np.empty((16, _LANE_COUNT), np.uint32), np.empty((16, _LANE_COUNT), np.uint32)
    max_length = 0
    for lane in range(_LANE_COUNT):
        max_length = max(max_length, lengths[lane])
        for word in range(8):
            state[word, lane] = key_words[word]
    for offset in range(0, max_length, _BLOCK_BYTES):
        for lane in range(_LANE_COUNT):
            for word in range(4):
                state[8 + word, lane] = _IV[word]
            for word in range(16):
                block[word, lane] = messages[lane, np.uint64(offset // 4 + word)]
            remainder = lengths[lane] - offset
            flags = _KEYED_HASH | (0 if offset else _CHUNK_START)
            state[12, lane], state[13, lane], state[14, lane] = 0, 0, min(remainder, _BLOCK_BYTES)
            state[15, lane] = flags | (_CHUNK_END | _ROOT if remainder <= _BLOCK_BYTES else 0)
        _mix_state(state, block)
        for word in range(8):
            for lane in range(_LANE_COUNT):
                state[word, lane] ^= state[8 + word, lane]
        for lane in range(_LANE_COUNT):
            if lengths[lane] > offset:
                keys[lane] = np.uint64(state[0, lane]) | np.uint64(state[1, lane]) << np.uint64(32)


@compile_kernel()
def _search_combinations(
    content: NDArray[np.uint64],
    offsets: NDArray[np.int64],
    messages: _Words,
    unaligned_messages: NDArray[np.uint64],
    start_indexes: NDArray[np.intp],
    row_count: int,
    key_words: _Words,
    bloom_filter: NDArray[np.uint64],
    sorted_keys: NDArray[np.uint64],
) -> NDArray[np.bool_]:
    """start_indexes is [combination, part], and has the index in offsets of the first row."""
    is_found = np.zeros(len(start_indexes), np.bool_)
    lengths, keys = np.zeros(_LANE_COUNT, np.int64), np.zeros(_LANE_COUNT, np.uint64)
    absent_bits = np.zeros(_LANE_COUNT, np.uint64)
    for first_row in range(0, row_count, _LANE_COUNT):
        for combination in range(len(start_indexes)):
            for lane in range(_LANE_COUNT):
                length, row = 0, min(first_row + lane, row_count - 1)
                base = lane * messages.strides[0]
                for part in range(start_indexes.shape[1]):
                    index = start_indexes[combination, part] + row
                    start, size = offsets[index], offsets[index + 1] - offsets[index]
                    if length + size > _CHUNK_BYTES:  # BLAKE3 hashes such a message as a tree.
                        is_found[combination] = True
                        break
                    for i in range(0, size, 8):
                        word = content[np.uint64(start + i)]
                        unaligned_messages[np.uint64(base + length + i)] = word
                    length += size
                for i in range(0, _BLOCK_BYTES, 8):
                    unaligned_messages[np.uint64(base + length + i)] = 0
                lengths[lane] = length
            _hash_messages(messages, lengths, key_words, keys)
            for lane in range(_LANE_COUNT):  # Without a branch, the cache misses overlap.
                word_index, mask = _locate_bits(keys[lane], len(bloom_filter))
                absent_bits[lane] = mask & ~bloom_filter[word_index]
            for lane in range(_LANE_COUNT):
                if not (absent_bits[lane] or is_found[combination]):
                    is_found[combination] = _contains_key(sorted_keys, keys[lane])
    return is_found


@compile_kernel()
def _contains_key(sorted_keys: NDArray[np.uint64], key: np.uint64) -> bool:
    low, high = 0, len(sorted_keys)
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if sorted_keys[middle] <= key else (low, middle)
    return bool(sorted_keys[low] == key)
