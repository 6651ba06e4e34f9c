"""The frames of a local turn, in which the bank runs the server's session itself.

The bank sends one empty frame for each step, so that the timeouts of a split turn apply. Then it
sends its update as a delta of UPLOAD_BIT_COUNT bits, in compressed chunks. The model fixes the
decompressed size of each chunk.
"""

from collections.abc import Iterator

from torch import Tensor
from zstandard import ZstdError

from ringvet.model.codec.delta import (
    Delta,
    InvalidDeltaError,
    compute_delta_size,
    decode_delta,
    encode_delta,
)
from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, BankSession, InvalidFrameError
from ringvet.model.sessions.in_process import iterate_training_steps
from ringvet.model.weights import Weights
from ringvet.storage.buffers import allocate_buffer
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk, decompress_chunk

UPLOAD_BIT_COUNT = 8
"""The leader quantises again when it seals. This adds 0.3% to the error variance of 4 bits."""
MAX_COMPRESSED_CHUNK_BYTES = CHUNK_BYTES + CHUNK_BYTES // 256
"""ZSTD_compressBound of a full chunk."""


def iterate_local_frames(
    config: ModelConfig, device: str, base: Weights, plan: TurnPlan, bank_session: BankSession
) -> Iterator[bytes]:
    """Train a turn from base, and yield each frame for the leader as soon as it is computed."""
    trainer = BackboneTrainer(config, device)
    try:
        server_session = trainer.start_session(base, plan)
        for _ in iterate_training_steps(bank_session, server_session):
            yield b""
        yield from iterate_upload_chunks(bank_session.transform_update(server_session.get_update()))
    finally:
        # The next turn is a lap away, and this reference cycle would keep the optimizer's memory.
        trainer.session = None


def iterate_upload_chunks(update: Tensor) -> Iterator[bytes]:
    """Yield the frames that carry update. Raises InvalidFrameError if it is not finite."""
    try:
        payload = memoryview(encode_delta(update, bit_count=UPLOAD_BIT_COUNT).payload)
    except InvalidDeltaError as error:
        raise InvalidFrameError("non_finite", str(error)) from error
    for start in range(0, len(payload), CHUNK_BYTES):
        yield compress_chunk(payload[start : start + CHUNK_BYTES])


class UploadDecoder:
    """Inverts iterate_upload_chunks. Every chunk is untrusted input."""

    def __init__(self, parameter_count: int) -> None:
        self._parameter_count = parameter_count
        self._payload = allocate_buffer(compute_delta_size(parameter_count, UPLOAD_BIT_COUNT))
        self._offset = 0

    @property
    def is_complete(self) -> bool:
        return self._offset == len(self._payload)

    def add_chunk(self, frame: bytes) -> None:
        subject = f"the upload's chunk at byte {self._offset:,}"
        if len(frame) > MAX_COMPRESSED_CHUNK_BYTES:
            raise InvalidFrameError(
                "oversized",
                f"{subject} has {len(frame):,} bytes, over {MAX_COMPRESSED_CHUNK_BYTES:,}",
            )
        try:
            chunk = decompress_chunk(frame)
        except ZstdError as error:
            raise InvalidFrameError(
                "malformed", f"{subject} cannot be decompressed: {error}"
            ) from error
        expected_size = min(CHUNK_BYTES, len(self._payload) - self._offset)
        if len(chunk) != expected_size:
            raise InvalidFrameError(
                "oversized" if len(chunk) > expected_size else "wrong_shape",
                f"{subject} decompresses to {len(chunk):,} bytes, expected {expected_size:,}",
            )
        self._payload[self._offset : self._offset + expected_size] = chunk
        self._offset += expected_size

    def decode_update(self) -> Tensor:
        """Return the float32 values, which are finite.

        The header's scale and noise_variance are the bank's claims, and are dropped here. The
        spectral check trusts those fields, so only a delta that the leader encoded may reach it.
        """
        try:
            return decode_delta(Delta.from_bytes(self._payload, self._parameter_count))
        except InvalidDeltaError as error:
            raise InvalidFrameError("malformed", f"the upload is invalid: {error}") from error
