"""What `bank evaluate` and `bank confirm-data` print is complete and can be acted on."""

import re
from unittest.mock import Mock

import polars as pl
from typer.testing import CliRunner

from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.cli.main import app
from ringvet.serving import evaluation
from tests.support.bank_data_watcher import (
    CENT_ROWS,
    OLD_ROWS,
    SCHEMA,
    config,  # noqa: F401
    replace_file,
)
from tests.support.bank_rows import list_hold_reasons


def test_printed_thresholds_are_not_rounded(tmp_path, monkeypatch):
    threshold = 0.7009962897300720
    recalls = dict.fromkeys(("recall", "floor_recall", "backbone_recall", "local_recall"), 0.5)
    point = evaluation.OperatingPoint(false_positive_rate=0.01, threshold=threshold, **recalls)
    result = evaluation.Evaluation(
        **dict(point),
        **dict.fromkeys(("pr_auc", "backbone_pr_auc", "local_pr_auc"), 0.5),
        **dict.fromkeys(("expert_count", "row_count", "fraud_count"), 1),
        model_id="0",
        release={},
        operating_points=(point,),
    )
    monkeypatch.setattr("ringvet.cli.bank.load_model", lambda *_: (Mock(), Mock()))
    monkeypatch.setattr(evaluation, "evaluate_model", lambda *_: result)
    output = CliRunner().invoke(app, ["bank", "evaluate", str(tmp_path)]).output

    assert list(map(float, re.findall(r"fraud_score > (.+)\)", output))) == [threshold] * 2


def test_confirmation_names_the_unit_of_added_rows_beside_another_reason(config):  # noqa: F811
    import_configured_files(config, SCHEMA)
    replace_file(config, pl.concat([OLD_ROWS.head(640), CENT_ROWS.head(160)]).write_csv())
    reasons = "\n".join(list_hold_reasons(config, SCHEMA))

    assert "800 rows, against 1,000" in reasons
    assert 'added rows, column "amount"' in reasons
