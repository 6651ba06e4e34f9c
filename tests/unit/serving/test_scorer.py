"""ringvet.Scorer on a trained export."""

import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow
import pytest

import ringvet
from ringvet.data.options import InputOptions
from ringvet.model.export import load_model
from ringvet.model.predict import PredictionError, ScoreColumns, write_scores
from tests.support.scorer import PATTERN_COLUMNS, export_trained_model, generate_frame

FRAME = generate_frame(3000, seed=50)


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return export_trained_model(tmp_path_factory.mktemp("scorer"))


@pytest.fixture(scope="module")
def scorer(model_directory):
    return ringvet.Scorer.load(str(model_directory))


def run_predict(model_directory, directory, *flags):
    FRAME.write_parquet(directory / "new.parquet")
    command = [sys.executable, "-c", "from ringvet.cli.main import main; main()", "predict"]
    arguments = [model_directory, directory / "new.parquet", "--output", directory / "scores.csv"]
    subprocess.run([*command, *arguments, *flags], check=True)
    return pl.read_csv(directory / "scores.csv", schema_overrides={"id": pl.String})


def test_row_has_the_score_of_predict_alone_and_in_any_batch(scorer, model_directory, tmp_path):
    expected = run_predict(model_directory, tmp_path)["fraud_score"].to_numpy()
    rows = FRAME.to_dicts()
    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(scorer.score_row, rows[:300]))

    for actual in (
        [result.fraud_score for result in results],
        [result.fraud_score for result in scorer.score_rows(rows[:37])],
        scorer.score_frame(FRAME)["fraud_score"],
        scorer.score_frame(FRAME.to_arrow())["fraud_score"],
        scorer.score_frame(FRAME.cast(pl.String))["fraud_score"],
    ):
        np.testing.assert_allclose(actual, expected[: len(actual)], rtol=0, atol=1e-5)
    assert {result.model_id for result in results} == {scorer.model_id}


def test_empty_input_has_no_results(scorer):
    assert scorer.score_rows([]) == []
    assert scorer.score_frame(FRAME.clear()).shape == (0, 2)


def test_steps_of_score_rows_give_each_selected_row_its_own_reasons(scorer):
    rows = FRAME.filter("is_fraud").to_dicts()[:10]
    encoded, expected = scorer.encoder.encode_rows(rows), [scorer.score_row(x, 2) for x in rows]
    alerts = [index for index, item in enumerate(expected) if item.is_alert][::-2]

    assert scorer.compute_scores(encoded) == [item.fraud_score for item in expected]
    assert alerts and scorer.find_reasons(encoded, alerts, 2) == [
        expected[i].reasons for i in alerts
    ]


@pytest.mark.parametrize("alert_rate", [0.003, 0.03])
def test_alert_rate_holds_on_new_rows(scorer, alert_rate):
    frame = generate_frame(40_000, seed=51).filter(~pl.col("is_fraud"))

    alerts = ringvet.Scorer(scorer.model, alert_rate).score_frame(frame)["is_alert"]

    assert alert_rate / 1.5 < alerts.mean() < 1.5 * alert_rate


@pytest.mark.parametrize("alert_rate", [0, 1, float("nan")])
def test_alert_rate_must_be_a_share(scorer, alert_rate):
    with pytest.raises(ValueError, match="alert_rate"):
        ringvet.Scorer(scorer.model, alert_rate)


def test_reasons_name_the_planted_columns_with_their_values(scorer):
    rows = FRAME.to_dicts()
    pairs = list(zip(rows, scorer.score_rows(rows, reason_count=2), strict=True))

    assert not any(result.reasons for _, result in pairs if not result.is_alert)
    assert all(item.value is row[item.column] for row, result in pairs for item in result.reasons)
    for pattern, columns in PATTERN_COLUMNS.items():
        alerts = [result for row, result in pairs if row["pattern"] == pattern and result.is_alert]
        assert len(alerts) > 20
        assert np.mean([{item.column for item in r.reasons} == columns for r in alerts]) > 0.9


def test_importing_ringvet_imports_nothing_heavy():
    code = "import sys, ringvet; assert not {'numpy', 'polars', 'torch'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_predict_gives_the_ids_alerts_and_reasons_of_the_scorer(scorer, model_directory, tmp_path):
    flags = "--id-column", "id", "--reasons", "2", "--alert-rate", "0.005"
    actual = run_predict(model_directory, tmp_path, *flags)
    scorer = ringvet.Scorer(scorer.model, 0.005)
    results = scorer.score_rows(FRAME.to_dicts(), reason_count=2)
    frame = scorer.score_frame(FRAME, reason_count=2, thread_count=2)

    assert actual.columns == ["id", "fraud_score", "is_alert", "reason_1", "reason_2"]
    assert actual["id"].to_list() == FRAME["id"].to_list()
    for result, written, row in zip(results, actual.rows(), frame.to_dicts(), strict=True):
        assert (result.fraud_score, result.is_alert) == written[1:3] == tuple(row.values())[:2]
        expected = [(item.column, item.contribution) for item in result.reasons]
        assert [(item["column"], item["contribution"]) for item in row["reasons"]] == expected
        texts = [f"{item['column']} = {item['value'] or '(missing)'}" for item in row["reasons"]]
        assert list(filter(None, written[3:])) == texts
    assert "channel = =cmd" in {*actual["reason_1"], *actual["reason_2"]}


def test_ids_that_a_spreadsheet_would_evaluate_are_marked_as_text(scorer, tmp_path):
    ids = pl.Series("id", ["=1+1", "@A1", "-2+3", "+1", "-5", 'a,"b"'])
    FRAME.head(6).with_columns(ids).write_parquet(tmp_path / "new.parquet")
    paths, columns = (
        (tmp_path / "new.parquet", tmp_path / "scores.csv"),
        ScoreColumns(with_ids=True),
    )

    with pytest.raises(PredictionError, match="--id-column"):
        write_scores(scorer.model, *paths, columns=columns)
    write_scores(scorer.model, *paths, InputOptions(id_columns=["id"]), columns=columns)

    expected = ["'=1+1", "'@A1", "'-2+3", "'+1", "-5", 'a,"b"']
    assert pl.read_csv(paths[1])["id"].to_list() == expected


def test_arrow_and_object_columns_are_read(scorer):
    frame, expected = FRAME.head(50), scorer.score_frame(FRAME.head(50))
    mixed = [
        str(item) if index % 2 else Decimal(item) for index, item in enumerate(frame["amount"])
    ]
    categorical = frame.with_columns(pl.col("channel").cast(pl.Categorical))

    for other in (
        categorical,
        categorical.to_arrow(),
        frame.to_arrow().to_batches()[0],
        pyarrow.concat_tables([frame[:20].to_arrow(), frame[20:].to_arrow()]),
        frame.with_columns(pl.Series("amount", mixed, pl.Object)),
    ):
        assert scorer.score_frame(other).equals(expected)
    with pytest.raises(TypeError, match="score_rows"):
        scorer.score_frame(frame.to_dicts())
    with pytest.raises(ringvet.DataError, match='no column "amount"'):
        scorer.score_frame(frame.drop("amount").to_arrow())
    with pytest.raises(ringvet.CellError, match='column "age", row 1: "old"'):
        scorer.score_frame(frame.with_columns(age=pl.lit("old")))


@pytest.mark.parametrize("row_count", [0, 1, 50])
def test_arrow_dictionaries_of_string_views_are_read(scorer, row_count):
    frame = FRAME.head(row_count).with_columns(pl.col("channel").shift())
    parts = frame[:20], frame[20:]
    table = pyarrow.concat_tables(
        pyarrow.table(part.cast({"channel": pl.Categorical})) for part in parts
    )

    assert table["channel"].type.value_type == pyarrow.string_view()
    assert scorer.score_frame(table, 2).equals(scorer.score_frame(frame, 2))


def test_error_for_a_list_column_quotes_the_list(scorer):
    frame = FRAME.head(1).with_columns(age=pl.lit([1, 2]))

    with pytest.raises(ringvet.CellError, match=r'"age", row 1: "\[1, 2\]" is not a single value'):
        scorer.score_frame(frame)


def test_pandas_types_are_read(scorer):
    pandas = pytest.importorskip("pandas", reason="`make test` runs it with .venv/pandas")
    frame = FRAME.head(200).with_columns(pl.col("merchant", "time", "channel").shift())
    expected, plain = scorer.score_frame(frame, 2).drop("reasons"), frame.to_pandas()
    zoned = plain.assign(time=plain["time"].dt.tz_localize("Asia/Tokyo"))
    categorical = plain.astype({"channel": "category", "merchant": "category"})

    for other in (
        plain,
        plain.convert_dtypes(),
        plain.astype(object),
        categorical,
        zoned,
        plain.convert_dtypes(dtype_backend="pyarrow"),
    ):
        other.index = pandas.RangeIndex(200, 0, -1)
        assert scorer.score_frame(other, 2).drop("reasons").equals(expected)
        assert scorer.score_frame(other[:0]).is_empty()
        for rows in (other.to_dict("records"), [row for _, row in other.iterrows()]):
            scores = [result.fraud_score for result in scorer.score_rows(rows, 2)]
            assert scores == expected["fraud_score"].to_list()


def test_excluded_expert_leaves_the_other_parts(scorer, model_directory):
    for authors in (["b"], ["a", "b", "c"]):
        reduced = ringvet.Scorer(load_model(model_directory).exclude_experts(authors))
        scores = [item.score_frame(FRAME)["fraud_score"] for item in (reduced, scorer)]

        assert reduced.model.expert_digests.keys() == {"a", "b", "c"} - set(authors)
        assert reduced.model_id != scorer.model_id
        assert (scores[0] <= scores[1]).all()


@pytest.mark.parametrize("version", [2, 3, 4])
def test_earlier_export_warns_that_its_threshold_is_estimated(version):
    path = Path(__file__).parents[2] / "stored" / f"version-{version}" / "export"

    with pytest.warns(UserWarning, match="estimated threshold"):
        scorer = ringvet.Scorer.load(path)

    assert not scorer.is_threshold_calibrated
    assert scorer.threshold < ringvet.Scorer(scorer.model, 0.001).threshold


def test_scoring_imports_no_torch_and_changes_no_global_state(model_directory):
    code = f"""
import gc, logging, os, signal, sys, threading
import numpy, polars, ringvet

def get_state():
    handlers = [signal.getsignal(number) for number in signal.valid_signals()]
    logs = logging.root.level, list(logging.root.handlers)
    settings = dict(os.environ), numpy.geterr(), gc.isenabled()
    return handlers, logs, settings, threading.active_count()

expected = get_state()
scorer = ringvet.Scorer.load({str(model_directory)!r})
scorer.score_frame(polars.read_parquet({str(model_directory.parent / "bank.parquet")!r}), 1)
assert get_state() == expected
assert not {{"torch", "lightgbm", "grpc"}} & sys.modules.keys()
"""
    subprocess.run([sys.executable, "-c", code], check=True)


def test_time_in_utc_is_scored_once_the_zone_is_stated(scorer, model_directory):
    row = FRAME.row(0, named=True) | {"time": "2026-01-31T03:05:00"}
    utc_row = row | {"time": "2026-01-31T09:05:00Z"}

    zoned = ringvet.Scorer.load(model_directory, input_options={"time_zone": "America/Chicago"})

    assert zoned.model_id != scorer.model_id
    assert zoned.score_row(utc_row) == replace(scorer.score_row(row), model_id=zoned.model_id)
    with pytest.raises(ringvet.CellError, match="time_zone"):
        scorer.score_row(utc_row)


def test_pickled_scorer_gives_the_same_results(scorer):
    copy = pickle.loads(pickle.dumps(scorer))

    assert copy.score_rows(FRAME[:200].iter_rows(named=True), 2) == scorer.score_rows(
        FRAME[:200].to_dicts(), 2
    )
