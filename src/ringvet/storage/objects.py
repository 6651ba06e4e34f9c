"""Immutable files named by the BLAKE3 digest of their content, which large ones compress."""

import os
import re
from contextlib import suppress
from io import BufferedReader
from pathlib import Path

import structlog
import zstandard
from blake3 import blake3

from ringvet.errors import RingvetError
from ringvet.storage.buffers import allocate_buffer
from ringvet.storage.files import (
    TEMPORARY_SUFFIX,
    Buffer,
    create_directory,
    open_atomically,
    remove_temporary_files,
    sync_directory,
    write_atomically,
)

DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")
PARALLEL_HASH_BYTES = 8 << 20
STREAM_BYTES = 1 << 20
MIN_COMPRESSED_BYTES = 8 << 20
"""A routed delta shrinks from 30 MB to about 7."""
MAX_COMPRESSION_RATIO = 1 << 15
"""A Zstandard block of 128 KiB takes at least 4 bytes."""

# Weights have few repeated strings, so the search for them is minimal: the gain is Huffman coding.
_COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(
    1, hash_log=6, min_match=7, threads=2, job_size=2 << 20, write_content_size=True
)

logger = structlog.get_logger()


class ObjectUnavailableError(RingvetError):
    """An object is missing or corrupt."""


class AbsentFromArchivesError(ObjectUnavailableError):
    """Every archive answered, and none has an intact copy. A retry cannot succeed."""


def hash_object(data: Buffer) -> str:
    thread_count = blake3.AUTO if len(data) >= PARALLEL_HASH_BYTES else 1
    return blake3(data, max_threads=thread_count).hexdigest()


def create_compressor(byte_count: int) -> zstandard.ZstdCompressor:
    if byte_count < MIN_COMPRESSED_BYTES:
        return zstandard.ZstdCompressor()
    return zstandard.ZstdCompressor(compression_params=_COMPRESSION_PARAMETERS)


def _write_object(path: Path, data: Buffer) -> None:
    if len(data) < MIN_COMPRESSED_BYTES:
        write_atomically(path, data)
        return
    # After a failed write, the library's stream_writer would replace the OSError with its own.
    stream = create_compressor(len(data)).compressobj(len(data))
    with open_atomically(path) as file:
        for start in range(0, len(data), STREAM_BYTES):
            file.write(stream.compress(data[start : start + STREAM_BYTES]))
        file.write(stream.flush())


def _hash_file(file: BufferedReader) -> str:
    hasher = blake3()
    while chunk := file.read(STREAM_BYTES):
        hasher.update(chunk)
    return hasher.hexdigest()


def _decompress_file(file: BufferedReader) -> memoryview | None:
    try:
        size = zstandard.get_frame_parameters(file.peek()).content_size
        if size > MAX_COMPRESSION_RATIO * os.fstat(file.fileno()).st_size:
            return None
        data = allocate_buffer(size)
        reader = zstandard.ZstdDecompressor().stream_reader(file, STREAM_BYTES, closefd=False)
        return data[: reader.readinto(data)]
    except zstandard.ZstdError:
        return None


def read_object(path: Path, digest: str) -> memoryview | None:
    """Return the content of a plain or compressed file, or None unless it has digest."""
    with path.open("rb") as file:
        # A bank's expert may be any frame, and is then not to be decompressed.
        is_compressed = (
            file.peek().startswith(zstandard.FRAME_HEADER) and _hash_file(file) != digest
        )
        file.seek(0)
        if is_compressed:
            data = _decompress_file(file)
        else:
            data = allocate_buffer(os.fstat(file.fileno()).st_size)
            data = data[: file.readinto(data)]
    return data if data is not None and hash_object(data) == digest else None


class ObjectStore:
    """A directory of objects. The methods block and may be called from several threads."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._unsynced_digests: set[str] = set()
        """Those whose put is running or has failed, possibly after its rename."""
        create_directory(directory)

    def get_path(self, digest: str) -> Path:
        if not DIGEST_PATTERN.fullmatch(digest):
            raise ObjectUnavailableError(f"{digest[:80]!r} is not a BLAKE3 digest")
        return self.directory / digest

    def put(self, data: Buffer, digest: str | None = None) -> str:
        """Store data durably and return its digest. Pass digest only if it has been verified.

        An existing file is overwritten: its presence proves neither its content nor an fsync.
        """
        digest = digest or hash_object(data)
        self._unsynced_digests.add(digest)
        _write_object(self.get_path(digest), data)
        self._unsynced_digests.discard(digest)
        return digest

    def probe_write(self, byte_count: int) -> None:
        """Raise the error that put would raise for byte_count bytes, without adding an object."""
        path = self.directory / f".probe{TEMPORARY_SUFFIX}"
        write_atomically(path, bytes(byte_count))
        path.unlink()

    def get(self, digest: str) -> memoryview:
        """Return the verified content. A corrupt file is renamed to DIGEST.corrupt if possible."""
        path = self.get_path(digest)
        try:
            data = read_object(path, digest)
        except OSError as error:
            raise ObjectUnavailableError(f"cannot read {path}: {error.strerror}") from error
        if data is None:
            logger.error("object_corrupt", path=str(path))
            # The volume may be read-only, or a concurrent reader may have renamed the file.
            with suppress(OSError):
                path.replace(path.with_suffix(".corrupt"))
                sync_directory(self.directory)
            raise ObjectUnavailableError(f"the content of {path} does not match its digest")
        return data

    def recover_completed_copy(self, digest: str) -> None:
        """Store a file that get renamed while another program was still writing it."""
        path = self.get_path(digest).with_suffix(".corrupt")
        if path.exists() and (data := read_object(path, digest)) is not None:
            self.put(data, digest)
            path.unlink()

    def contains(self, digest: str) -> bool:
        """Return whether the file exists, without verifying it."""
        return self.get_path(digest).is_file()

    def is_durable(self, digest: str) -> bool:
        """Like contains, but False until put has synced the directory."""
        return self.contains(digest) and digest not in self._unsynced_digests

    def delete(self, digest: str) -> None:
        self.get_path(digest).unlink(missing_ok=True)

    def list_digests(self) -> list[str]:
        return sorted(filter(DIGEST_PATTERN.fullmatch, self.list_file_names()))

    def list_file_names(self) -> set[str]:
        return {entry.name for entry in os.scandir(self.directory)}

    def finish_interrupted_writes(self) -> None:
        """Delete partial files and make the last renames durable. Call before the first put."""
        remove_temporary_files(self.directory)
        sync_directory(self.directory)
