"""A possibly compressed file as lines of text, with errors that name the real cause."""

import codecs
import io
import lzma
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from ringvet.data.errors import DataError, describe_option
from ringvet.data.tables.sources import (
    SIGNATURE_BYTE_COUNT,
    open_decompressed,
    reject_unsupported_format,
)

MAX_LINE_CHARACTER_COUNT = 1_000_000

_SCAN_BYTE_COUNT = 1 << 20
# Legacy text forms this many distinct UTF-8 characters only beside invalid sequences.
_MIN_UTF8_CHARACTER_COUNT = 16
_BYTE_ORDER_MARKS = {
    (codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE): "utf-32",
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "utf-16",
}


@contextmanager
def open_text(path: Path, encoding: str) -> Iterator[TextIO]:
    """Open path as text. Errors of reading inside the block become DataError."""
    head = b""
    encoding = "utf-8-sig" if is_utf8(encoding) else encoding
    try:
        with open_decompressed(path) as file:
            head = file.read(SIGNATURE_BYTE_COUNT)
            reject_unsupported_format(path, head)
            if "\0" in head.decode(encoding, errors="ignore"):
                raise UnicodeError("it contains NUL characters")
        with open_decompressed(path) as file:
            yield io.TextIOWrapper(file, encoding)
    except UnicodeError as error:
        raise DataError(f"{path}: {_explain_decoding_error(error, encoding, head)}") from error
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        cause = getattr(error, "strerror", None) or f"damaged or truncated ({error})"
        raise DataError(f"{path}: cannot be read: {cause}") from error


def reject_mislabelled_utf8(path: Path, encoding: str) -> None:
    """Raise DataError if path is UTF-8 and encoding is not: most legacy codecs accept any bytes."""
    if not is_utf8(encoding) and _has_utf8_content(path, encoding):
        raise DataError(
            f"{path}: not {encoding} text: it is UTF-8. Set {describe_option('encoding', 'utf-8')}."
        )


def is_utf8(encoding: str) -> bool:
    return codecs.lookup(encoding).name.startswith("utf-8")


def _has_utf8_content(path: Path, encoding: str) -> bool:
    decoder = codecs.getincrementaldecoder("utf-8")()
    characters: set[str] = set()
    with open_text(path, encoding) as file:
        if file.buffer.read(len(codecs.BOM_UTF8)) == codecs.BOM_UTF8:
            return True
    if "a".encode(encoding) != b"a":
        return False
    with open_text(path, encoding) as file:
        try:
            while chunk := file.buffer.read(_SCAN_BYTE_COUNT):
                if not (text := decoder.decode(chunk)).isascii():
                    characters |= _collect_utf8_characters(text, encoding)
            decoder.decode(b"", final=True)
        except UnicodeDecodeError:
            return False
    # Two legacy bytes can be valid UTF-8 by chance, but rarely for a character of that code page.
    return len(characters) >= _MIN_UTF8_CHARACTER_COUNT or any(
        len(item.encode()) > 2 or len(item.encode(encoding, "ignore")) == 1 for item in characters
    )


def _collect_utf8_characters(text: str, encoding: str) -> set[str]:
    """Return text's non-ASCII characters, except where encoding reads an upper-case word."""
    characters: set[str] = set()
    for fragment in set(re.findall(r"[a-z]?[^\x00-\x7f]+[a-z]?", text)):
        legacy_text = fragment.encode().decode(encoding, "replace")
        if not (legacy_text.isalpha() and all(map(str.isupper, legacy_text))):
            characters.update(fragment)
    return {item for item in characters if not item.isascii()}


def iterate_lines(file: TextIO, path: Path) -> Iterator[str]:
    while line := file.readline(MAX_LINE_CHARACTER_COUNT + 1):
        validate_line_length(len(line.removesuffix("\n")), path)
        yield line


def validate_line_length(character_count: int, path: Path) -> None:
    if character_count > MAX_LINE_CHARACTER_COUNT:
        raise DataError(
            f"{path}: a line is longer than the limit of {MAX_LINE_CHARACTER_COUNT:,} characters. "
            "Write one row per line, and remove columns of long text."
        )


def _explain_decoding_error(error: UnicodeError, encoding: str, head: bytes) -> str:
    subject = f"not {encoding.removesuffix('-sig')} text"
    for marks, name in _BYTE_ORDER_MARKS.items():
        if head.startswith(marks):
            return f"{subject}: it is marked as {name}. Set {describe_option('encoding', name)}."
    if re.search(rb"[\x00-\x08\x0e-\x19]", head):
        return (
            f"{subject}: it contains control bytes. Export the rows as CSV or Parquet or, if it is "
            f"text without a byte-order mark, set {describe_option('encoding', 'utf-16-le')}."
        )
    cause = str(error)
    if isinstance(error, UnicodeDecodeError):
        cause = f"{error.reason} in {error.object[max(0, error.start - 20) : error.end + 20]!r}"
    # An exported model may carry an encoding that this file does not have.
    example = "cp1252" if is_utf8(encoding) else "utf-8"
    return f"{subject}: {cause}. Name its encoding, such as {describe_option('encoding', example)}."
