"""A stated legacy encoding is not applied to UTF-8 text."""

import gzip

import pytest

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.tables import open_table


def read_merchants(tmp_path, content, encoding):
    (tmp_path / "bank.csv").write_bytes(content)
    table = open_table(tmp_path / "bank.csv", InputOptions(encoding=encoding), ["merchant"])
    return [item for batch in table.iterate_batches(["merchant"]) for item in batch.frame[:, 0]]


@pytest.mark.parametrize("actual_encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize(
    ("merchant", "encoding"),
    [("Müller", "cp1252"), ("Joe\u2019s", "latin-1"), ("Магнит", "cp1251"), ("你好", "gbk")],
)
def test_utf8_under_another_encoding_is_refused(tmp_path, merchant, encoding, actual_encoding):
    with pytest.raises(DataError, match=f"not {encoding} text: it is UTF-8.*--encoding"):
        read_merchants(tmp_path, f"id,merchant\n1,{merchant}\n".encode(actual_encoding), encoding)


def test_whole_compressed_file_decides_the_encoding(tmp_path):
    padding = "1,Aldi Nord\n" * 100_000
    content = f"id,merchant\n{padding}2,Müller\n".encode()
    with pytest.raises(DataError, match="it is UTF-8"):
        read_merchants(tmp_path, gzip.compress(content), "cp1252")
    content += f"{padding}3,Café".encode("cp1252")
    assert read_merchants(tmp_path, gzip.compress(content), "cp1252")[-1] == "Café"


@pytest.mark.parametrize(
    ("merchant", "encoding"),
    [
        ("Aldi", "cp1252"),
        ("CAFÉ\u2019S", "cp1252"),
        ("NESTLÉ®", "latin-1"),
        ("PÄŤ", "cp1250"),
        ("茅台", "gbk"),
        ("ﾃｽ", "shift_jis"),
        ("\ua9c3", "utf-16-le"),
    ],
)
def test_text_that_is_valid_utf8_by_chance_is_read(tmp_path, merchant, encoding):
    content = f"id,merchant\n1,{merchant}\n".encode(encoding)
    assert content.decode("utf-8")
    assert read_merchants(tmp_path, content, encoding) == [merchant]


@pytest.mark.parametrize("encoding", ["utf-8", "UTF8"])
def test_stated_utf8_accepts_a_byte_order_mark(tmp_path, encoding):
    content = '"merchant","id"\nMüller,1\n'.encode("utf-8-sig")
    assert read_merchants(tmp_path, content, encoding) == ["Müller"]


def test_utf8_outside_the_requested_columns_is_ignored(tmp_path):
    content = "name,merchant\nMüller,Aldi\n".encode("utf-8-sig")
    assert read_merchants(tmp_path, content, "cp1252") == ["Aldi"]
