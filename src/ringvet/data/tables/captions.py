"""Recognising a total or a footer by its caption, such as "Subtotal" or "200 rows selected"."""

import re
from collections.abc import Collection, Sequence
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
_MIN_MISSING_SHARE = 1 / 3
_CERTAIN_CAPTION = re.compile(rf"(?i)(?:{CERTAIN_CAPTIONS})\b")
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
        indexes = [i for i, text in enumerate(texts) if text.lower() not in MISSING_SPELLINGS]
        if not indexes:
            return
        caption, *values = (texts[index] for index in indexes)
        other_text = " ".join(values)
        if self.is_feature[indexes[0]]:
            # The caption may be a merchant, so only a spreadsheet's empty cells count as missing.
            pattern, missing_count = _TOTAL_CAPTION, texts.count("")
        else:
            pattern, missing_count = _CAPTION, len(texts) - len(indexes)
            other_text = _CURRENCY_CODE.sub("", other_text, count=1)
        if not pattern.search(caption) or _LETTER_OR_COLON.search(other_text):
            return
        if missing_count >= _MIN_MISSING_SHARE * len(texts) or _CERTAIN_CAPTION.match(caption):
            raise DataError(
                f"{self._path}: row {row_number:,}: {quote_text(caption)} is a total or a footer, "
                "not a transaction. Remove the row."
            )
