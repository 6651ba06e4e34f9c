"""`ringvet checkpoint flag` says how many turns are trained again."""

from unittest.mock import Mock

import pytest

from ringvet.cli import checkpoint
from ringvet.consortium import connection
from ringvet.transport.client import ClusterUnavailableError
from tests.support.requeueing_driver import RequeueingDriver


@pytest.fixture
def ring(monkeypatch):
    (ring := RequeueingDriver(4, lap_count=40, max_retraining_laps=8)).complete_run()
    monkeypatch.setattr("ringvet.consortium.config.find_config_path", Mock())
    monkeypatch.setattr("ringvet.consortium.config.load_config", Mock())
    monkeypatch.setattr(connection, "fetch_state", lambda _: ring.state)
    monkeypatch.setattr(
        connection, "submit_command", lambda _, action: ring.append(ring.build_command(action))
    )
    return ring


def test_flag_after_40_laps_prints_the_count_that_is_trained_again(ring, capsys):
    checkpoint.flag_checkpoint(banks=["bank-01"])
    height = ring.state.tip.height
    ring.complete_run()

    output = capsys.readouterr().out
    assert f"at most {ring.state.tip.height - height} turns to train again in all" in output
    assert "Release   none" in output


def test_flag_succeeds_if_the_ring_stops_answering_after_it(ring, monkeypatch, capsys):
    monkeypatch.setattr(connection, "fetch_state", Mock(side_effect=ClusterUnavailableError("")))

    checkpoint.flag_checkpoint(banks=["bank-01"])

    assert capsys.readouterr().out.startswith("Every turn of bank-01 is flagged")
