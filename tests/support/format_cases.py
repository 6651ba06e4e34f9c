"""The table of one column's values, the options, and the expected values or error.

A list of text is written as CSV. A polars Series, or a list of other values, is written as Parquet.
"""

from datetime import UTC, datetime, timedelta, timezone
from math import inf
from zoneinfo import ZoneInfo

import polars as pl

from tests.support.data_times import INSTANTS, LOCAL_TIMES, ZONE_NAME, format_times

CASES = []


def add_case(kind, values, expected, **options):
    """expected is a list of values, or a pattern of the error. column holds the column's keys."""
    if column := options.pop("column", None):
        options["columns"] = {"x": column}
    CASES.append((kind, values, expected, options))


def remove_zones(times):
    return [time.replace(tzinfo=None) for time in times]


def create_times(hours, rows_per_hour=12):
    return [datetime(2026, 1, 17, hour, 1 + row) for hour in hours for row in range(rows_per_hour)]


# Numbers.
for amounts in [
    ["0", "1234.5", "NA", "-20"],
    ["0,0", "1234,5", "", "-20,00"],
    ["0", "1.234,50", "null", "\u221220"],
    ["0", "1,234.50", "N/A", "(20.00)"],
    ["0", "1\u202f234,5", "?", "20-"],
    [" 0 ", "1.2345E+03", "NaN", "-2e1"],
    ["0", "$1,234.50", "NA", "-$20.00"],
    ["$0.00", "$1234.5", "NA", "$-20"],
    [" $ -   ", " $ 1,234.50 ", "NA", " $ (20.00)"],
    ["US$0", "US$1,234.50", "NA", "(US$20)"],
    ["0,00 €", "1.234,50\N{NO-BREAK SPACE}€", "NA", "-20,00 €"],
    ["BDT 0", "BDT 1,234.50", "NA", "BDT -20"],
    ["RM0", "RM1,234.50", "NA", "-RM20"],
    ["R 0", "R 1 234,50", "NA", "-R 20"],
    ["0円", "1,234.5円", "NA", "-20円"],
    ["0 руб.", "1 234,50 руб.", "NA", "-20 руб."],  # noqa: RUF001
    ["R$ 0,00", "R$ 1.234,50", "NA", "-R$ 20,00"],
    ["CHF 0.00", "CHF 1'234.50", "NA", "CHF -20"],
    ["0 kr.", "1 234,50 kr.", "NA", "20- kr."],
    ["0USD", "1234.5USD", "NA", "-20USD"],
]:
    add_case("number", amounts, [0, 1234.5, None, -20])
add_case("number", ["1e308", "9" * 400, "-inf", "1e-999"], [1e308, inf, -inf, 0])
add_case("number", ["1,23,456.5", str(2**64)], [123_456.5, 2.0**64])
add_case("number", ["1.234", "5", "0,5"], [1234, 5, 0.5])
add_case("number", ["479.700", "1.250.000"], [479_700, 1_250_000])
add_case("number", ["1.234", "0.125"], [1.234, 0.125])
add_case("number", ["5", "1.234"], r'row 3: "1.234" is ambiguous: it is 1.234 .* or 1234 .*separ')
add_case("number", ["1,234"], r"1234 with decimal_separator = \"\.\".*--decimal-separator")
add_case("number", ["1.234"], [1234], decimal_separator=",")
add_case("number", ["1.234"], [1.234], decimal_separator=",", column={"decimal_separator": "."})
add_case("number", ["12.50"], "not a number with the decimal separator", decimal_separator=",")
add_case("number", ["1.5", "3.5", "2,5"], r'row 4: "2,5" .* decimal separator')
add_case("number", ["1", "2.5", "twelve"], r'row 4: "twelve" is not a number.*missing_values')
add_case("number", ["$.125", "$.5"], [0.125, 0.5])
add_case("number", ["Rs.1500", "Rs.25"], [1500, 25])
for prefix in ["Ksh.", "INR.", "-RM.", "₹.", "€."]:
    add_case("number", [f"{prefix}1500"], "the dot may end the currency symbol.*currency")
add_case("number", ["INR.1500", "INR.25"], [1500, 25], column={"currency": "INR."})
add_case("number", ["USD.50", "USD12.50"], [0.5, 12.5], column={"currency": "USD"})
for amounts in [["$5", "€6"], ["$5", "C$6"], ["5 EUR", "6"], ["5", "6 EUR"]]:
    add_case("number", amounts, "row 3: .*currency")
add_case("number", ["€5"], "same currency", column={"currency": "$"})
for amount in ["5¢", "5%", "5 kg"]:
    add_case("number", [amount], "Remove the unit")
for amount in ["17.74 DR", "5CR", "17,74 S", "3,00 H"]:
    add_case("number", [amount], "they are a sign")
for amount in ["Fr. 20.-", "€ 20,-", "20,- CZK", "20.\u2212"]:
    add_case("number", [amount], "may be a sign or zero cents")
add_case("number", [" 12.50 ", " -   "], "row 3: .*may be zero or a missing value")
add_case("number", [" 12.50 ", " -   "], [12.5, None], missing_values=["-"])
add_case("number", [" 12.50 ", " -   "], [12.5, 0], column={"false_values": ["-"]})
add_case("number", ["$1.50", "-$9,999.00", "($9,999)"], [1.5, None, None], missing_values=["-9999"])
add_case("number", ["7", "Unknown"], [7, None], column={"missing_values": ["unknown"]})
add_case("number", ["2,5", "-1.000", "-1000"], [2.5, None, None], missing_values=["-1.000"])
add_case(
    "number", ["2,5", "-1"], 'row 3: .*ambiguous.*"-1.0000".*"-1000"', missing_values=["-1.000"]
)
add_case("number", ["9999"], "it is 9999 .* or a missing value", missing_values=["9.999"])
add_case("number", ["9999", "30,0"], [None, 30], missing_values=["9.999"])
add_case(
    "number", pl.Series([999_999_999, 2], dtype=pl.Float32), [None, 2], missing_values=["999999999"]
)
add_case("number", [0.1, 0.2, 5.25, 5.55], '"5.55" is the sum of the other rows')
add_case("number", [66, *range(1, 12)], '"66" is the sum of the other rows')
add_case("number", [5.5, -5.5, 9.99, 9.99], [5.5, -5.5, 9.99, 9.99])

add_case("number", ["5"], [5], columns={"other": {"currency": "$"}})
add_case("time", ["2026-01-17 13:30", "Total:"], "row 3: .*Remove the total row")

# Truth values.
add_case("number", ["no", "N", "false", "Y", "TRUE", "0", ""], [0, 0, 0, 1, 1, 0, None])
add_case("number", ["t", "F"], [1, 0])
add_case("number", [True, False, None], [1, 0, None])
add_case("number", ["yes", "2.5"], "is not a number")
for codes in ["NYF", "TFYN"]:
    add_case("number", list(codes), "is not one of the truth values.*true_values")
    add_case("flag", list(codes), "which the schema reads as truth values")
add_case("number", list("NYF"), [0, 1, None], missing_values=["F"])
add_case("number", ["Ja", "nein"], [1, 0], column={"true_values": ["ja"], "false_values": ["Nein"]})
add_case("number", ["1", "2"], [1, 0], column={"true_values": ["1"], "false_values": ["2"]})
add_case("number", [1, 2], [1, 0], column={"true_values": ["1"], "false_values": ["2"]})
add_case("flag", ["no", "N", "0", "1.0", "true"], ["n", "n", "n", "y", "y"])

# Codes. The levels are 1, 7, 999, 1000, 400000, 007 (text only), n7 and joe's.
add_case("integer", ["7", "007", " 7.0", "N7", "4e+05", ""], ["7", "7", "7", "n7", "400000", None])
add_case("integer", ["1,000", "7.00"], ["1000", "7"])
add_case("integer", ["1.000", "7,0"], ["1000", "7"])
add_case("integer", ["1.000", "0.000"], ["1", "unseen"])
add_case("integer", ["1.000"], "is ambiguous: it is 1 with .* or 1000 with")
add_case("integer", ["1.000"], ["1000"], decimal_separator=",")
add_case(
    "integer", ["999.000", "0999"], [None, None], missing_values=["999"], decimal_separator="."
)
add_case("integer", pl.Series([1, 1000]).cast(pl.Decimal(10, 3)), ["1", "1000"])
add_case("integer", [1000.0, float("nan"), 4e5], ["1000", None, "400000"])
add_case("text", ["7", "007", "1.000", "1000", "4e+05"], ["7", "007", "unseen", "1000", "unseen"])
add_case("text", ["JOE\u2019S ", "Joe's.\0", "NULL"], ["joe's", "joe's", None])
add_case("text", ["joe\u2019s"], [None], missing_values=["Joe's"])

# Built-in spellings of a time.
TIME = datetime(2026, 1, 17, 13, 30)
for text in [
    *("2026-01-17 13:30:00", "2026-01-17T13:30", "2026/1/17 13:30:00.000", "20260117 13:30"),
    *("20260117T133000", "17.01.2026 13:30", "17/1/2026, 1:30 p.m.", "1/17/26 1:30:00 PM"),
    *("17-Jan-2026 13:30", "January 17th, 2026 at 1:30 PM", "Sat, 17 Jan 2026 13:30:00"),
    *("17JAN2026:13:30:00", "2026-01-17-13.30.00.000000", "2026年1月17日 13:30"),
    "2026-01-17T13:30:00+05:30",
]:
    add_case("time", [text, ""], [TIME, None])
add_case("time", ["2026-01-17 12:05 AM"], [datetime(2026, 1, 17, 0, 5)])
add_case("time", ["05/01/2026 13:30", "17/01/2026 13:30"], [TIME.replace(day=5), TIME])
add_case("time", ["01/05/2026 13:30", "01/17/2026 13:30"], [TIME.replace(day=5), TIME])
add_case("time", ["01/01/2026 13:30"], [TIME.replace(day=1)])
add_case("time", ["05/01/2026 13:30"], r'2026-01-05 13:30 with date_order = "dmy", or 2026-05-01')
add_case("time", ["17/01/2026 13:30", "01/17/2026 13:30"], "row 3: .*one order in the whole column")
for text, order in [
    ("17/01/26", "dmy"),
    ("26-01-17", "ymd"),
    ("17-JAN-26", "dmy"),
    ("26-Jan-17", "ymd"),
]:
    add_case("time", [f"{text} 13:30"], "is ambiguous.*--date-order")
    add_case("time", [f"{text} 13:30"], [TIME], date_order=order)
add_case("time", ["17-Jan-26 13:30"], r"is 2026-01-17 13:30 with [^,]*, or 2017-01-26")
add_case("date", ["06/03/2026"], "is ambiguous", timestamp_format="%d/%m/%Y %H:%M")
add_case(
    "date",
    ["06/03/2026"],
    [datetime(2026, 3, 6)],
    timestamp_format="%m/%d/%Y",
    column={"date_order": "dmy"},
)
add_case("date", ["2026-06-03"], [datetime(2026, 6, 3)], timestamp_format="%d%m%y%H%M")
for text in ["2026-02-30 10:00:00", "2026-01-17 15:30 AM", "2026-01-17 24:30", "soon"]:
    add_case("time", [text], "is not a valid timestamp")
add_case("time", ["10:30"], "has no date, and the schema uses the weekday")
add_case("hour", ["10:30"], [datetime(1970, 1, 1, 10, 30)])
add_case("hour", ["10:00Z"], "cannot be converted", time_zone=ZONE_NAME)
for date in ["2569-01-17", "17/01/2569", "1404/10/27", "1447-07-28", "0115-01-17"]:
    add_case("time", [f"{date} 14:00"], "Export Gregorian dates")
add_case("hour", ["2569-01-17 14:00"], [datetime(2569, 1, 17, 14)])
add_case("hour", ["1404-10-27T14:00:00Z"], "Export Gregorian dates", time_zone="Asia/Tehran")
for year in [1, 100, 1753, 1900, 9999]:
    add_case("time", [f"{year:04}-01-01 14:00"], [datetime(year, 1, 1, 14)])
add_case("time", pl.Series([2**62]).cast(pl.Datetime("ms")), "outside the years")
add_case("time", pl.Series([2**31 - 1]).cast(pl.Date), '"2147483647 days after 1970" is not')

# A number is a time only in a stated format.
SECONDS = [int(instant.timestamp()) for instant in INSTANTS]
WALL_TIMES = remove_zones(LOCAL_TIMES)
for value in [
    "1768656600",
    1768656600000,
    "46039.5625",
    41526,
    "41526.00",
    "20260117",
    "01172614305512",
    "14.05",
]:
    add_case("date", [value], "is a number.*timestamp_format.*epoch", time_zone="UTC")
for unit in [1, 10**3, 10**6, 10**9]:
    add_case(
        "time",
        [item * unit for item in SECONDS],
        WALL_TIMES,
        timestamp_format="%s",
        time_zone=ZONE_NAME,
    )
    for template, pattern in [
        ("/Date({})/", "/Date(%s)/"),
        ("/Date({}-0500)/", "/Date(%s%z)/"),
        ("{}.0", "%s%.f"),
    ]:
        values = [template.format(item * unit) for item in SECONDS[:3]]
        add_case("time", values, WALL_TIMES[:3], timestamp_format=pattern, time_zone=ZONE_NAME)
add_case("time", SECONDS, "is a time in UTC.*--time-zone", timestamp_format="%s")
add_case("time", ["@170000000000"], "does not match timestamp_format", timestamp_format="@%s")
add_case(
    "time",
    [1768656600.0, 0.0],
    [TIME, None],
    timestamp_format="%s",
    time_zone="UTC",
    missing_values=["0"],
)
for values in [[f"{item:.5E}" for item in SECONDS], [round(item, -4) for item in SECONDS]]:
    add_case("time", values, "has lost the digits", timestamp_format="%s", time_zone="UTC")
for values in [["46039.5625"], ["46039,5625"], [46039.56249999]]:
    add_case("time", values, [TIME], epoch="1899-12-30", epoch_unit="days")
add_case("time", ["46027"] * 3, "has no time of day", epoch="1899-12-30", epoch_unit="days")
SAS_FORMAT = {"epoch": "1960-01-01", "epoch_unit": "seconds"}
add_case(
    "time",
    [1736035200 + 48_600],
    [datetime(2015, 1, 5, 13, 30)],
    column=SAS_FORMAT,
    time_zone=ZONE_NAME,
)
add_case(
    "time",
    ["170947800000"],
    [datetime(1975, 6, 2, 8, 30)],
    epoch="1970-01-01T00:00Z",
    epoch_unit="milliseconds",
    time_zone=ZONE_NAME,
)

# Stated formats.
for pattern in [
    *("%y%m%d%H%M", "%d%m%y%H%M", "%Y%j%H%M%S", "1%y%m%d%H%M%S", "%m%d%Y%H%M%S", "%D%H%M"),
    *("%Y/%m/%Y-%m-%d %H:%M", "%F %R (%d %b)", "%Y %j %R", "%G-W%V-%u %T", "%R am %d.%m.%Y", "%c"),
    *("%F - %T", "%F\N{EN DASH}%T", "%F %T - 001", "%F+%T", "%y-%b-%d %I:%M %p", "%F %_H:%M"),
    *("%F %H-%M-00", "%F %H-%M-%S-000", "%d.%m.%y %T.%f"),
]:
    values = format_times(LOCAL_TIMES[::9], pattern)
    add_case("time", values, WALL_TIMES[::9], timestamp_format=pattern, time_zone=ZONE_NAME)
for value in ["041526", 41526, 41526.0, "41526.00"]:
    add_case("date", [value], [datetime(2026, 4, 15)], timestamp_format="%m%d%y")
for text, pattern in [
    ("2026-01-17 215", "%Y-%m-%d %H%M"),
    ("20251205 125", "%Y%m%d %-H%M"),
    ("11125 14:00", "%-d%m%y %H:%M"),
    ("05/01/26 10:00", "%d/%m/%Y %H:%M"),
    ("17/03/2026 15:04", "%d/%d/%Y %H:%M"),
    ("17/01/2026 01:30 PM", "%d/%m/%Y %H:%M %Z"),
]:
    add_case(
        "time", [text], "does not match timestamp_format", column={"timestamp_format": pattern}
    )
for pattern, message in [
    ("%d/%M/%Y %H:%M", "%M is not next to the hour"),
    ("%d/%m/%Y %H:%m", "no %M after the hour"),
    ("%d/%m/%Y %H:%S", "no %M after the hour"),
    ("%d/%m/%Y %H:%M PM", "Write %p"),
    ("%d/%m/%Y %I:%M", "%I needs %p"),
    ("%d/03/%Y %H:%M", "has no date"),
    ("%d/%m/%Y %Q", "not supported"),
    ("%F %R UTC+5.2", "not a valid UTC offset"),
    ("%F %R GMT5", "not a valid UTC offset"),
]:
    add_case("time", ["17/03/2026 15:04"], message, timestamp_format=pattern)
add_case(
    "time",
    ["01/13/2026 13:30", "02/01/2026 13:30"],
    "row 2: .*does not match timestamp_format",
    timestamp_format="%d/%m/%Y %H:%M",
)

# Zones.
INDIAN_TIMES = [instant.astimezone(timezone(timedelta(hours=5.5))) for instant in INSTANTS]
ZURICH_TIMES = [instant.astimezone(ZoneInfo("Europe/Zurich")) for instant in INSTANTS]
for values, pattern in [
    *((format_times(INSTANTS, item), None) for item in ("%FT%TZ", "%F %T UTC", "%F %T+00")),
    *(
        (format_times(INSTANTS, item), item)
        for item in ("%Y%m%dT%H%M%SZ", "%a %b %d %T %Z %Y", "%F %T (UTC)")
    ),
    (INSTANTS, None),
]:
    add_case("time", values[::9], WALL_TIMES[::9], timestamp_format=pattern, time_zone=ZONE_NAME)
    add_case("time", values[::9], "is a time in UTC.*--time-zone", timestamp_format=pattern)
for times, pattern, is_stated in [
    (INDIAN_TIMES, "%d.%m.%Y %H:%M %z", False),
    (INDIAN_TIMES, "%b %d %T %z %Y", True),
    (INDIAN_TIMES, "%F %T GMT%z", True),
    *(
        (INDIAN_TIMES, f"%F %T {zone}", True)
        for zone in ("UTC+5.5", "GMT+5.30", "+05 30", "+05:30:00")
    ),
    (ZURICH_TIMES, "%F %T %z %Z", True),
    (ZURICH_TIMES, "%F %T Europe/Zurich", True),
]:
    values, stated = format_times(times[::9], pattern), pattern if is_stated else None
    add_case("time", values, WALL_TIMES[::9], timestamp_format=stated, time_zone=ZONE_NAME)
    add_case("time", values, remove_zones(times[::9]), timestamp_format=stated)
for zone in ["UTC\N{MINUS SIGN}05:00", "(GMT \N{EN DASH} 5)", "- 05:00"]:
    add_case(
        "time",
        [f"2026-01-17 14:30 {zone}"],
        [TIME],
        timestamp_format=f"%F %R {zone}",
        time_zone=ZONE_NAME,
    )
add_case(
    "time",
    pl.Series(INSTANTS).dt.convert_time_zone("Asia/Kolkata"),
    WALL_TIMES,
    time_zone=ZONE_NAME,
)
add_case("time", [TIME.replace(tzinfo=ZoneInfo("Europe/London"))], [TIME])
add_case(
    "time",
    ["2026-01-17T19:30Z", "2026-01-18T01:00+05:30", "2026-01-17 13:30"],
    [TIME] * 3,
    time_zone=ZONE_NAME,
)
add_case("time", ["2026-01-17 13:30 CST"], [TIME], timestamp_format="%F %R %Z", time_zone=ZONE_NAME)
add_case(
    "time",
    ["2026-01-17 13:30 CST"],
    "not that of Europe/Paris.*--unmarked-time-zone",
    timestamp_format="%F %R %Z",
    time_zone="Europe/Paris",
)
add_case("time", ["2026-01-17 19:30"], [TIME], time_zone=ZONE_NAME, unmarked_time_zone="UTC")
add_case("time", ["2026-01-17 19:30"], [TIME], time_zone=ZONE_NAME, column={"time_zone": "UTC"})
add_case("time", ["2026-01-17 19:30"], "--time-zone", unmarked_time_zone="UTC")
add_case("time", ["2026-01-17 13:30"], "takes this column in UTC.*--time-zone", utc_columns=["x"])
add_case(
    "time",
    ["2026-03-08 02:30:00", "2026-11-01 01:30:00"],
    [datetime(2026, 3, 8, 8, 30), datetime(2026, 11, 1, 6, 30)],
    utc_columns=["x"],
    time_zone=ZONE_NAME,
)

# A date is the same day in every zone.
DAY = datetime(2026, 1, 17)
for value in [
    "2026-01-17",
    DAY.date(),
    DAY,
    "2026-01-17T00:00:00Z",
    "2026-01-17 00:00+01:00",
    DAY.replace(tzinfo=UTC),
    "2026-01-17T06:00:00Z",
]:
    add_case("date", [value], [DAY], time_zone=ZONE_NAME, unmarked_time_zone="UTC")
add_case("date", ["2026-01-17T01:00:00Z"], [datetime(2026, 1, 16, 19)], time_zone=ZONE_NAME)
add_case(
    "time",
    ["2026-01-17", *["2026-01-17 19:30"] * 30],
    [DAY, *[TIME] * 30],
    time_zone=ZONE_NAME,
    unmarked_time_zone="UTC",
)

# Missing times match by value.
for placeholder, spelling, pattern in [
    (datetime(1900, 1, 1), "1900-01-01", None),
    (datetime(1899, 12, 30), "12/30/1899 12:00 AM", None),
    (datetime(1900, 1, 1), "190001010000", "%Y%m%d%H%M"),
    (datetime(9999, 12, 31, 23, 59, 59, 997_000), "9999-12-31 23:59:59.997", None),
]:
    times = pl.Series([placeholder, TIME])
    for values in [times, times.dt.replace_time_zone(ZONE_NAME), format_times(times, "%FT%T")]:
        add_case("time", values, [None, TIME], missing_values=[spelling], timestamp_format=pattern)
add_case(
    "time",
    pl.Series([datetime(1, 1, 1, tzinfo=UTC)]).dt.convert_time_zone(ZONE_NAME),
    [None],
    missing_values=["0001-01-01T00:00:00Z"],
)
add_case("time", [TIME], [TIME], missing_values=["46039", "-999", "", "unknown", "2026-01-17"])
add_case("hour", ["00:00"], [datetime(1970, 1, 1)], missing_values=["1970-01-01"])
add_case("hour", ["00:00"], [None], missing_values=["00:00:00"])

# Lost times of day.
MIDNIGHTS = [time.replace(hour=0, minute=0) for time in LOCAL_TIMES[:12]]
for values in [
    format_times(MIDNIGHTS, "%F %T"),
    format_times(MIDNIGHTS, "%FT%TZ"),
    [time.astimezone(UTC) for time in MIDNIGHTS],
    pl.Series(SECONDS).cast(pl.Datetime("ns")),
]:
    add_case("time", values, "rows are at midnight", time_zone=ZONE_NAME)
add_case(
    "time",
    format_times(WALL_TIMES[:6], "%F %T") + format_times(WALL_TIMES[6:12], "%F"),
    "row 8: .*no time of day, like 6 of 12 rows",
)
for hours in [range(24), range(8, 18), range(9, 14), [9, 10, 11, 14, 15, 16]]:
    values = ["9999-12-31 23:59:59", *format_times(create_times(hours), "%F %I:%M:%S")]
    add_case("time", values, "lost AM or PM.*--clock")
    add_case("time", values, list(map(datetime.fromisoformat, values)), clock="24h")
for hours in [[9], range(6, 13), range(1, 12), [0, 1, 2, 9, 10, 11], [2, 6], range(8, 18)]:
    add_case("time", create_times(hours), create_times(hours))
add_case("time", ["2026-03-17 00:00:03"] * 8, [datetime(2026, 3, 17, 0, 0, 3)] * 8)

# Labels.
for labels, options in [
    (["N", "F", "N"], {"fraud_values": ["F"]}),
    (["-1", "1", "-1.0"], {"fraud_values": ["1"]}),
    (["1", "0", "1"], {"fraud_values": ["0"]}),
    (["Not Fraud", "Fraud", "not fraud"], {"legitimate_values": ["Not Fraud"]}),
    (["ok", "lost", "paid"], {"fraud_values": ["lost"], "legitimate_values": ["ok", "paid"]}),
    (["", "X", ""], {"fraud_values": ["X"], "legitimate_values": [""]}),
    (["0", "1", "0"], {"missing_values": ["0"]}),
    (["f", "t", "false"], {}),
]:
    add_case("label", labels, [0, 1, 0], **options)
add_case("label", ["N", "N", "F"], 'row 4: "F" is ambiguous.*--fraud-value')
add_case("label", ["1", "1", "-1"], "row 4: .* is not a label.*--fraud-value")
add_case("label", ["N", "F", "U"], 'row 4: "U" is neither.*--legitimate-value', fraud_values=["F"])
add_case("label", ["F", "F", ""], "row 4: an empty value is not a label", fraud_values=["F"])
