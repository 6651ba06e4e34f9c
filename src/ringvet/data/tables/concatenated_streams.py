"""Files of several bzip2 or xz streams, which parallel compressors and `cat` write."""

import io
from bz2 import BZ2Decompressor
from collections.abc import Callable
from lzma import LZMADecompressor
from pathlib import Path
from typing import IO, Any

_CHUNK_BYTE_COUNT = 1 << 16

_DecompressorFactory = Callable[[], BZ2Decompressor | LZMADecompressor]


def open_streams(create_decompressor: _DecompressorFactory, path: Path) -> IO[bytes]:
    """Unlike bz2.open and lzma.open, do not end silently at padding or at a damaged stream."""
    return io.BufferedReader(_StreamReader(path.open("rb"), create_decompressor))


class _StreamReader(io.RawIOBase):
    def __init__(self, file: IO[bytes], create_decompressor: _DecompressorFactory) -> None:
        self._file, self._create_decompressor = file, create_decompressor
        self._decompressor = create_decompressor()

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def readinto(self, buffer: Any) -> int:
        output = b""
        while not output:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(b"\0")):
                    if not (data := self._file.read(_CHUNK_BYTE_COUNT)):
                        return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input:
                data = self._file.read(_CHUNK_BYTE_COUNT)
                if not data:
                    raise EOFError("the file ends inside a compressed stream")
            output = self._decompressor.decompress(data, len(buffer))
        buffer[: len(output)] = output
        return len(output)
