"""Text is read in its marked or stated encoding, and never as a legacy reading of UTF-8."""

import pytest

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.tables import open_table


def read_merchants(tmp_path, content, encoding):
    (tmp_path / "bank.csv").write_bytes(content)
    table = open_table(tmp_path / "bank.csv", InputOptions(encoding=encoding), ["merchant"])
    return [item for batch in table.iterate_batches(["merchant"]) for item in batch.frame[:, 0]]


@pytest.mark.parametrize("stated_encoding", ["utf-8", "cp1252"])
@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-32"])
def test_byte_order_mark_decides(tmp_path, encoding, stated_encoding):
    content = '"merchant","id"\nMüller,1\n'.encode(encoding)
    assert read_merchants(tmp_path, content, stated_encoding) == ["Müller"]


@pytest.mark.parametrize(
    ("merchant", "encoding"),
    [
        ("Müller", "cp1252"),
        ("Wrocław", "cp1252"),
        ("Joe\u2019s", "latin-1"),
        ("Магнит", "cp1251"),
        ("你好", "gbk"),
    ],
)
def test_utf8_under_another_encoding_is_refused(tmp_path, merchant, encoding):
    with pytest.raises(DataError, match=f'row 2: .*UTF-8 .* it is "{merchant}".*--encoding'):
        read_merchants(tmp_path, f"id,merchant\n1,{merchant}\n".encode(), encoding)


@pytest.mark.parametrize("merchant", ["Müller", "CAFÉ", "Wrocław"])
def test_utf8_row_among_legacy_rows_is_refused(tmp_path, merchant):
    content = "id,merchant\n1,Köln\n2,Zürich\n".encode("cp1252") + f"3,{merchant}\n".encode()
    with pytest.raises(DataError, match=r"row 4: .*UTF-8"):
        read_merchants(tmp_path, content, "cp1252")


@pytest.mark.parametrize(
    ("merchants", "encoding"),
    [
        (["CAFÉ\u2019S", "Café"], "cp1252"),
        (["NESTLÉ®", "Köln"], "latin-1"),
        (["茅台", "银行"], "gbk"),
        (["ﾃｽ", "銀行"], "shift_jis"),
        (["\ua9c3"], "utf-16-le"),
    ],
)
def test_legacy_text_that_is_valid_utf8_by_chance_is_read(tmp_path, merchants, encoding):
    assert merchants[0].encode(encoding).decode("utf-8")
    content = "".join(f"1,{item}\n" for item in ["merchant", *merchants]).encode(encoding)
    assert read_merchants(tmp_path, content, encoding) == merchants


def test_utf8_outside_the_requested_columns_is_ignored(tmp_path):
    assert read_merchants(tmp_path, "name,merchant\nMüller,Aldi\n".encode(), "cp1252") == ["Aldi"]
