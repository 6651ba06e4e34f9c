"""Reads single times from tables that the converter itself computes, a month at a time.

No spelling of a date and no rule of a time zone is repeated here.
"""

import calendar
import re
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache
from itertools import pairwise, product
from operator import itemgetter
from typing import Any, NamedTuple

import polars as pl

from ringvet.data.conversion import ColumnPlan
from ringvet.data.errors import DataError
from ringvet.data.parsing.numeric_times import UNIT_SECONDS, find_unix_unit, get_epoch_seconds
from ringvet.data.parsing.time_patterns import UNIX_TIME_FORMAT
from ringvet.data.parsing.time_zones import TIME_DTYPE
from ringvet.data.parsing.timestamps import TimeConverter
from ringvet.data.value_readers import (
    MAX_CACHED_TEXT_LENGTH,
    ZERO_DIGITS,
    ValueReader,
    require_slow_path,
)

_CACHED_MONTH_COUNT, _CACHED_SHAPE_COUNT = 256, 1024
_SHORTCUT_YEARS = range(1980, 2200)
_UNIX_EPOCH = datetime(1970, 1, 1)
_COUNT = re.compile(r"[0-9]{1,19}([.,][0-9]{1,20})?")
_FRACTION = re.compile(r"[.,]?([0-9]*)")
_CLOCK_FRACTION = re.compile(r"\.(?<=[0-9]:[0-9]{2}:[0-9]{2}\.)[0-9]+")
_ABSENT = slice(0, 0)
_SECONDS = [timedelta(seconds=index) for index in range(3600)]
_FIELD_STEPS = range(22 * 3600, 26 * 3600), [3600], [60], [1]
"""The seconds by which the last digit of each of _Layout's first fields moves a time."""


class _Layout(NamedTuple):
    """Where the texts of one shape have the digits that change within a month."""

    day: slice
    hour: slice
    minute: slice
    second: slice
    fraction: slice

    def replace_fields(self, text: str, *numbers: int) -> str:
        for field, number in zip(self, numbers, strict=False):
            if width := field.stop - field.start:
                text = text[: field.start] + str(number).zfill(width)[-width:] + text[field.stop :]
        return text

    def list_gaps(self) -> list[slice]:
        """Return the slices before, between and after the fields."""
        fields = sorted((item.start, item.stop) for item in self)
        return [slice(a[1], b[0]) for a, b in pairwise([(0, 0), *fields, (None, None)])]

    def copy_hour(self, source: str, text: str) -> str:
        """Return text with the day and the hour of source."""
        for field in self[:2]:
            text = text[: field.start] + source[field] + text[field.stop :]
        return text


_HourTable = dict[str, tuple[datetime, datetime]]
"""By the digits of the day and the hour: the hour's first second, and the base of its others."""


class TimeReader(ValueReader):
    dtype = TIME_DTYPE

    def __init__(self, plan: ColumnPlan) -> None:
        super().__init__(plan)
        assert isinstance(plan.converter, TimeConverter)
        self._missing_times = plan.converter.list_missing_times()
        self._has_hour = "hour" in plan.converter.parts
        self._format = first = plan.formats[0]
        self._is_count = bool(first.epoch) or first.timestamp_format == UNIX_TIME_FORMAT
        self._epoch_seconds = get_epoch_seconds(first.epoch) if first.epoch else 0.0
        self._layouts: dict[str, tuple[_Layout, Callable[[str], tuple[str, ...]]]] = {}
        """By shape, the layout and the getter of its first four fields and its gaps."""
        self._warm_months: set[tuple[int, int]] = set()
        self._get_shifts = lru_cache(_CACHED_MONTH_COUNT)(self._tabulate_shifts)
        self._get_hours = lru_cache(_CACHED_MONTH_COUNT)(self._tabulate_hours)

    def warm_up(self) -> None:
        now = datetime.now().replace(hour=12, microsecond=0)
        for time in (now, now + timedelta(days=2)):  # A server's next month may begin.
            if (time.year, time.month) in self._warm_months:  # No refusal is cached.
                continue
            self._warm_months.add((time.year, time.month))
            for value in (time, time.replace(tzinfo=UTC), f"{time:%FT%T}", f"{time:%FT%TZ}"):
                self._try_shortcut(value)

    def _try_shortcut(self, value: Any) -> datetime | None:
        kind = type(value)
        if kind is datetime and not value.fold:
            if value.tzinfo is not None and type(value.tzinfo).__hash__ is None:
                return self._read_text(value.isoformat())
            return self._shift_time(value.replace(tzinfo=None), value.tzinfo)
        if kind is int and 0 < value < 2**63:
            return self._read_count(value) if self._is_count else self._read_text(str(value))
        if self._is_count and (kind is float or (kind is str and _COUNT.fullmatch(value))):
            return self._read_count(value if kind is float else float(value.replace(",", ".")))
        is_short_text = kind is str and len(value) <= MAX_CACHED_TEXT_LENGTH
        return self._read_text(value) if is_short_text and value.isprintable() else None

    def _read_count(self, count: float) -> datetime | None:
        name = self._format.epoch_unit
        if not (unit_seconds := UNIT_SECONDS[name] if name else find_unix_unit(count)):
            return None
        seconds = count * unit_seconds + self._epoch_seconds
        if not 0 < seconds < 2**33:
            return None
        milliseconds = 1000 * round(seconds) if name == "days" else round(1000 * seconds)
        if name == "days" and not milliseconds % 86_400_000:  # It may be a date without a time.
            return None
        return self._shift_time(_UNIX_EPOCH + timedelta(milliseconds=milliseconds), unit_seconds)

    def _shift_time(self, time: datetime, source: tzinfo | float | None) -> datetime | None:
        """source is the zone of a datetime, or the seconds in the unit of a count."""
        # Without an hour feature, midnight stands for a date, which no zone moves.
        is_date = not (self._has_hour or time.hour or time.minute or time.second)
        if is_date or time.year not in _SHORTCUT_YEARS:
            return None
        shifts = self._get_shifts(time.year, time.month, source)
        shift = shifts[24 * (time.day - 1) + time.hour] if shifts else None
        return None if shift is None else time + shift

    def _tabulate_shifts(
        self, year: int, month: int, source: tzinfo | float | None
    ) -> list[timedelta | None]:
        """Return each hour's shift, or None for an hour in which it is not constant."""
        require_slow_path((self, year, month, source))
        hour_count, start = 24 * calendar.monthrange(year, month)[1], datetime(year, month, 1)
        if any(-3 < (time - start).days < 34 for time in self._missing_times):
            return []
        hours = (start + timedelta(hours=index) for index in range(hour_count))
        times = [hour.replace(minute=item) for hour in hours for item in (not hour.hour, 59)]
        values: list[Any]
        if isinstance(source, float | int):
            values = [(x - _UNIX_EPOCH).total_seconds() - self._epoch_seconds for x in times]
            values = [seconds / source for seconds in values]
        else:
            values = [time.replace(tzinfo=source) for time in times]
        if (results := self._probe_values(values)) is None:
            return []
        shifts = [result and result - time for result, time in zip(results, times, strict=True)]
        shared = {shift: shift for shift in shifts}
        return [
            shared[a] if a == b else None for a, b in zip(shifts[::2], shifts[1::2], strict=True)
        ]

    def _read_text(self, text: str) -> datetime | None:
        if "." in text and not self._format.timestamp_format:  # No built-in spelling reads them.
            text = _CLOCK_FRACTION.sub("", text)
        shape = text.translate(ZERO_DIGITS)
        if (entry := self._layouts.get(shape)) is None:
            if shape == text or (layout := self._find_layout(text)) is None:
                return None
            if len(self._layouts) >= _CACHED_SHAPE_COUNT:
                self._layouts = {}
            self._layouts[shape] = entry = layout, itemgetter(*layout[:4], *layout.list_gaps())
        day, hour, minute, second, *fixed_parts = entry[1](text)
        times = self._get_hours(shape, *fixed_parts).get(day + hour)
        minutes, seconds = int(minute or 0), int(second or 0)
        if times is None or minutes > 59 or seconds > 59:
            return None
        return times[1] + _SECONDS[60 * minutes + seconds] if minutes or seconds else times[0]

    def _find_layout(self, text: str) -> _Layout | None:
        """Add and subtract 1 in each digit of text, and see how its time moves."""
        changes = [
            (index, sign, text[:index] + str(int(digit) + sign) + text[index + 1 :])
            for (index, digit), sign in product(enumerate(text), (1, -1))
            if digit in "0123456789" and 0 <= int(digit) + sign <= 9
        ]
        times = self._convert_texts([text, *(item[2] for item in changes)])
        if text not in times:
            return None
        steps = [
            (index, sign * int((times[changed] - times[text]).total_seconds()))
            for index, sign, changed in changes
            if changed in times
        ]
        fields = [_ABSENT] * len(_Layout._fields)
        for position, expected_steps in enumerate(_FIELD_STEPS):
            # The digits of a negative UTC offset have the same steps, and follow those of the time.
            for index in [index for index, step in steps if step in expected_steps][:1]:
                has_tens = index > 0 and text[index - 1] in "0123456789"
                fields[position] = slice(index - has_tens, index + 1)
        if fields[2] == _ABSENT:
            fields[3] = _ABSENT
        if fields[3] != _ABSENT and (match := _FRACTION.match(text, fields[3].stop)):
            digits = range(*match.span(1))
            ignored = {i for i, _ in steps} - {i for i, step in steps if step}
            fields[4] = slice(digits.start, digits.stop) if ignored >= set(digits) else _ABSENT
        return _Layout(*fields)

    def _tabulate_hours(self, shape: str, *fixed_parts: str) -> _HourTable:
        """fixed_parts are a text's characters in the gaps of its shape's layout."""
        require_slow_path((self, shape, *fixed_parts))
        if (entry := self._layouts.get(shape)) is None:
            return {}
        layout, characters = entry[0], list(shape)
        for gap, part in zip(layout.list_gaps(), fixed_parts, strict=True):
            characters[gap] = part
        template = "".join(characters)
        widths = [field.stop - field.start for field in layout]
        last_minute, last_second = (min(59, 10**width - 1) for width in widths[2:4])
        day_numbers = range(10 ** widths[0])
        if widths[0] == 2 and not self._format.timestamp_format:
            # It is a day of the month. An invalid one would keep ISO 8601 from its fast parser.
            for time in self._convert_texts([layout.replace_fields(template, 15, 1)]).values():
                day_numbers = range(1, 1 + calendar.monthrange(time.year, time.month)[1])
        days = [layout.replace_fields(template, day, 1) for day in day_numbers]
        hours = product(self._convert_texts(days), range(min(24, 10 ** widths[1])))
        starts = [layout.replace_fields(text, int(text[layout.day] or 0), x) for text, x in hours]
        offsets = (0, 0), (min(1, last_minute), 0), (last_minute, last_second)
        patterns = [layout.replace_fields(template, 0, 0, *offset) for offset in offsets]
        probes = [[layout.copy_hour(text, pattern) for pattern in patterns] for text in starts]
        texts, table = [text for items in probes for text in items], {}
        results = self._probe_values(texts) if texts else None  # Usually all are readable.
        times = dict(zip(texts, results, strict=True)) if results else self._convert_texts(texts)
        for items in filter(lambda items: all(map(times.get, items)), probes):
            first, *bases = (
                times[text] - _SECONDS[60 * minutes + seconds]
                for text, (minutes, seconds) in zip(items, offsets, strict=True)
            )
            is_near_missing = any(abs((first - x).days) < 3 for x in self._missing_times)
            if bases[0] == bases[1] and first.year in _SHORTCUT_YEARS and not is_near_missing:
                table[items[0][layout.day] + items[0][layout.hour]] = first, bases[0]
        return table

    def _convert_texts(self, texts: list[str]) -> dict[str, datetime]:
        """Return the time of each of texts that has one."""
        require_slow_path()
        with suppress(DataError, ValueError, pl.exceptions.PolarsError):
            column = pl.Series(texts, dtype=pl.String)
            if texts := column.filter(self._plan.match_readable_values(column)).to_list():
                return {k: v for k, v in zip(texts, self._convert_values(texts), strict=True) if v}
        return {}
