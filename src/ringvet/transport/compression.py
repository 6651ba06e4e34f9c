"""Lossless compression of the chunks of a checkpoint or a delta."""

import numpy as np
import zstandard

from ringvet.storage.files import Buffer

CHUNK_BYTES = 1 << 20

# Weights have few repeated strings, so the search for them is minimal: the gain is Huffman coding.
# Without a content size in the frame, max_output_size limits what the receiver allocates.
_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(
    1, hash_log=6, min_match=7, write_content_size=False
)


def compress_chunk(data: Buffer) -> bytes:
    """Return a Zstandard frame of the bytes at even offsets, followed by those at odd offsets.

    The two bytes of a float16 value have different distributions, and so get separate tables.
    """
    values = np.frombuffer(data, np.uint8)
    pairs, planes = values[: len(values) & ~1].view("<u2"), np.empty_like(values)
    even, odd = np.array_split(planes, 2)
    # NumPy vectorises these conversions, but not a copy with a stride.
    even[len(pairs) :], even[: len(pairs)], odd[:] = values[2 * len(pairs) :], pairs, pairs >> 8
    frame = zstandard.ZstdCompressor(compression_params=_PARAMETERS).compress(planes.data)
    # zstandard does not shrink the worst-case allocation of a result, and callers keep many.
    return bytes(memoryview(frame))


def decompress_chunk(frame: bytes) -> memoryview:
    """Invert compress_chunk. Raises ZstdError for an invalid frame or more than CHUNK_BYTES."""
    if (size := zstandard.frame_content_size(frame)) > CHUNK_BYTES:  # It overrides max_output_size.
        raise zstandard.ZstdError(f"frame declares {size} bytes, at most {CHUNK_BYTES} allowed")
    planes = np.frombuffer(zstandard.decompress(frame, max_output_size=CHUNK_BYTES), np.uint8)
    even, odd = np.array_split(planes, 2)
    pairs = np.zeros(len(even), "<u2")
    pairs[: len(odd)] = odd
    pairs <<= 8
    pairs |= even
    return pairs.view(np.uint8)[: len(planes)].data
