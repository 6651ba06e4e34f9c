"""Recognising a total or a footer by its caption, such as "Subtotal" or "200 rows selected"."""

import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from ringvet.data.errors import DataError, quote_text
from ringvet.data.names import MISSING_SPELLINGS, normalize_name

# Unlike "Total", these are never the name of a merchant.
CERTAIN_CAPTIONS = "grand total|sub[ -]?total|total général|gesamtergebnis|zwischensumme"
_TOTAL_CAPTIONS = (
    f"{CERTAIN_CAPTIONS}|totals?|totaal|totale|sum|summe|gesamt|gesamtsumme|average|count"
)
CAPTIONS = (
    rf"{_TOTAL_CAPTIONS}|\(?[0-9][0-9,]* (?:row|record|transaction)s?|(?:rows|records): ?[0-9]+"
    "|end of (?:file|report)|trailer"
)
GROUP_CAPTIONS = f"{CERTAIN_CAPTIONS}|total"
"""The captions that also count after a number, or in a feature column of any format."""
_MIN_MISSING_SHARE, _MIN_GROUP_MISSING_SHARE = 1 / 3, 1 / 2
_CERTAIN_CAPTION = re.compile(rf"(?i)(?:{CERTAIN_CAPTIONS})\b")
_GROUP_CAPTION = re.compile(r"(?i)(?:^| )total:?$")
_TOTAL_CAPTION = re.compile(rf"(?i)(?:^| )(?:{_TOTAL_CAPTIONS})\b")
_CAPTION = re.compile(rf"(?i)(?:^| )(?:{CAPTIONS})\b")
_LETTER_OR_COLON = re.compile(r"[^\W\d_]|:")
_CURRENCY_CODE = re.compile(r"\b[A-Z]{3}\b")


class CaptionValidator:
    """feature_names is None if any column may be a feature, as during inference."""

    def __init__(
        self, path: Path, header: Sequence[str], feature_names: Collection[str] | None
    ) -> None:
        self._path = path
        keys = set(map(normalize_name, header if feature_names is None else feature_names))
        self.is_feature = [normalize_name(name) in keys for name in header]

    def reject_total_row(self, row_number: int, fields: Sequence[str | None]) -> None:
        """Raise DataError if fields, in header order, are a caption, numbers and missing values."""
        texts = ["null" if field is None else field.strip() for field in fields]
        values = {i: text for i, text in enumerate(texts) if text.lower() not in MISSING_SPELLINGS}
        index = next((i for i, text in values.items() if _LETTER_OR_COLON.search(text)), None)
        if index is not None and self._is_caption(index, values, texts):
            raise DataError(
                f"{self._path}: row {row_number:,}: {quote_text(texts[index])} is a total or a "
                "footer, not a transaction. Remove the row."
            )

    def _is_caption(self, index: int, values: Mapping[int, str], texts: Sequence[str]) -> bool:
        """values holds the texts that are not missing; index is that of the first non-number."""
        caption, is_feature = texts[index], self.is_feature[index]
        other_text = " ".join(text for i, text in values.items() if i > index)
        if not is_feature:
            other_text = _CURRENCY_CODE.sub("", other_text, count=1)
        if _LETTER_OR_COLON.search(other_text):
            return False
        missing_share = (len(texts) - len(values)) / len(texts)
        # A transaction has its first field, which is usually its identifier or its time.
        is_group = 0 not in values and missing_share >= _MIN_GROUP_MISSING_SHARE
        if _CERTAIN_CAPTION.match(caption) or (is_group and _GROUP_CAPTION.search(caption)):
            return True
        if is_feature:
            # The caption may be a merchant, so only a spreadsheet's empty cells count as missing.
            missing_share = texts.count("") / len(texts)
        is_match = (_TOTAL_CAPTION if is_feature else _CAPTION).search(caption) is not None
        return is_match and index == min(values) and missing_share >= _MIN_MISSING_SHARE
