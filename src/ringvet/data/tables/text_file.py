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

import polars as pl

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.tables.base import RawBatch
from ringvet.data.tables.sources import (
    SIGNATURE_BYTE_COUNT,
    open_decompressed,
    reject_unsupported_format,
)

MAX_LINE_CHARACTER_COUNT = 1_000_000

# Fewer of a legacy column's distinct non-ASCII cells are valid UTF-8 by chance.
_MAX_CHANCE_UTF8_SHARE = 0.5
_BYTE_ORDER_MARKS = {
    (codecs.BOM_UTF8,): "utf-8-sig",
    (codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE): "utf-32",
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "utf-16",
}


def choose_encoding(path: Path, stated_encoding: str) -> str:
    """Return the encoding that a byte-order mark gives, or else stated_encoding."""
    with _translate_errors(path), open_decompressed(path) as file:
        head = file.read(SIGNATURE_BYTE_COUNT)
    reject_unsupported_format(path, head)
    marked = (name for marks, name in _BYTE_ORDER_MARKS.items() if head.startswith(marks))
    encoding = next(marked, stated_encoding)
    if re.search("[\0-\x08\x0e-\x19]", head.partition(b"\n")[0].decode(encoding, "ignore")):
        raise DataError(
            f"{path}: not {encoding.removesuffix('-sig')} text: it contains control bytes. Export "
            "the rows as CSV or Parquet or, if it is text without a byte-order mark, set "
            f"{describe_option('encoding', 'utf-16-le')}."
        )
    return encoding


@contextmanager
def open_text(path: Path, encoding: str) -> Iterator[TextIO]:
    """Open path as text. Errors of reading inside the block become DataError."""
    try:
        with _translate_errors(path), open_decompressed(path) as file:
            yield io.TextIOWrapper(file, encoding)
    except UnicodeError as error:
        raise DataError(f"{path}: {_explain_decoding_error(error, encoding)}") from error


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        cause = getattr(error, "strerror", None) or f"damaged or truncated ({error})"
        raise DataError(f"{path}: cannot be read: {cause}") from error


def reject_utf8_cells(batch: RawBatch, encoding: str) -> None:
    """Raise DataError for UTF-8 under a legacy encoding, since most of those accept any bytes."""
    if codecs.lookup(encoding).name.startswith("utf"):
        return
    for values in batch.frame:
        cells = values.filter(values.str.len_bytes() != values.str.len_chars()).unique()
        readings = {cell: text for cell in cells if (text := _decode_as_utf8(cell, encoding))}
        if len(readings) <= _MAX_CHANCE_UTF8_SHARE * len(cells):
            readings = {
                cell: text
                for cell, text in readings.items()
                if not _is_chance(cell, text, encoding)
            }
        if readings:
            is_utf8 = values.is_in(pl.Series(list(readings)).implode()).fill_null(False)
            raise batch.create_error(
                values.name,
                is_utf8,
                f"is ambiguous: in UTF-8 instead of {encoding}, it is "
                f"{quote_text(readings[values.filter(is_utf8)[0]])}. If the file is UTF-8, set "
                f"{describe_option('encoding', 'utf-8')}. Otherwise convert it to UTF-8.",
            )


def _is_chance(cell: str, utf8_text: str, encoding: str) -> bool:
    """Multi-byte text, or a pair of accented capitals, often forms a character of UTF-8."""
    is_foreign = utf8_text.encode(encoding, "ignore").decode(encoding) != utf8_text
    is_multibyte = len("中".encode(encoding, "ignore")) > 1
    return is_multibyte or (cell.isupper() and is_foreign)


def _decode_as_utf8(cell: str, encoding: str) -> str | None:
    try:
        return cell.encode(encoding).decode()
    except UnicodeError:
        return None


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


def _explain_decoding_error(error: UnicodeError, encoding: str) -> str:
    subject = f"not {encoding.removesuffix('-sig')} text"
    cause = str(error)
    if isinstance(error, UnicodeDecodeError):
        cause = f"{error.reason} in {error.object[max(0, error.start - 20) : error.end + 20]!r}"
    # An exported model may carry an encoding that this file does not have.
    example = "cp1252" if codecs.lookup(encoding).name.startswith("utf-8") else "utf-8"
    return f"{subject}: {cause}. Name its encoding, such as {describe_option('encoding', example)}."
