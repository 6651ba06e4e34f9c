"""The procedure of docs/upgrading.md, on a ring that the code of release 0.5.0 has started."""

import json
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

import httpx
import numpy as np
import polars as pl
import pytest
import tomli_w

from ringvet.protocol.records import LEDGER_VERSION
from ringvet.simulation.cluster import find_free_address
from tests.support.installed_ring import (
    CURRENT_SOURCE,
    TIMEOUT_SECONDS,
    InstalledRing,
    extract_source,
)

RELEASED_COMMIT = "dd8dd35f037deef48fd91fe2392433a0898c9604"
RELEASED_LEDGER_VERSION = 5
REPLICAS = [f"replica-{index}" for index in range(3)]
BANKS = [f"bank-{index:03}" for index in range(3)]
BANK = BANKS[0]
"""The bank that imports, erases, scores and returns to the release."""
BANK_CONFIG = f"--config ../{BANK}/bank.toml"
ID, LABEL = "transaction_id", "is_fraud"
ROW_COUNT, CHANGED_ROW_COUNT = 2000, 10
SCORE_TOLERANCE = 2e-5
SETTINGS = {
    "rules": {"release_interval_turns": 100_000},
    "training": {"min_step_count": 4, "max_step_count": 4},
}


def create_ring(ring, source):
    """Enrol every member. The charter's schema lacks the last column of data/schema.toml."""
    for member in ("operator", "scorer", *REPLICAS, *BANKS):
        ring.install(member, source)
    sizes = f"--banks {len(BANKS) + 1} --rows {ROW_COUNT} --test-rows 500 --zipf-exponent 0"
    ring.run_each(
        {"operator": f"data generate --output ../data {sizes}"}
        | {x: f"enrol request replica {x} --address {find_free_address()}" for x in REPLICAS}
        | {x: f"enrol request bank {x}" for x in BANKS}
    )
    schema = tomllib.loads((ring.directory / "data/schema.toml").read_text())
    del schema["columns"][-1]
    (ring.directory / "schema.toml").write_text(tomli_w.dumps(schema))
    (ring.directory / "settings.toml").write_text(tomli_w.dumps(SETTINGS))
    requests = " ".join(f"../{x}/{x}.request.json" for x in REPLICAS + BANKS)
    ring.run(
        "operator",
        f"consortium init {requests} --schema ../schema.toml --settings ../settings.toml "
        f"--rows-per-bank {ROW_COUNT} --laps 3 --turns split --model tiny",
    )
    install = "enrol install ../operator/grants/{}.grant.json".format
    ring.run_each(
        {x: install(x) for x in REPLICAS}
        | {x: f"{install(x)} --data ../data/banks/{x}.csv" for x in BANKS}
    )
    targets = [ring.directory / f"archive-{index}" for index in range(2)]
    for path in targets:
        path.mkdir()
    archive = {
        "targets": [{"directory": str(path)} for path in targets],
        "local_checkpoint_count": 8,
        "local_entry_count": 32,
        "segment_entry_count": 16,
    }
    for replica in REPLICAS:
        ring.update_config(replica, archive=archive, timeouts={"heartbeat_timeout_seconds": 6})
    for bank in BANKS:
        ring.update_config(bank, input={"id_columns": [ID]})


def amend_charter(ring, options):
    ring.run("operator", f"consortium amend {options}")
    ring.wait_until(lambda: ring.wait_for_status("healthy")["progress"]["unconsenting_banks"])
    ring.run_each(dict.fromkeys(BANKS, "bank consent --yes"))
    ring.wait_until(lambda: not ring.wait_for_status("healthy")["progress"]["unconsenting_banks"])


def count_rows(ring, member=BANK):
    report = json.loads(ring.run(member, "bank batches --json"))
    assert {batch["state"] for batch in report["batches"]} == {"stored"}
    return report["row_count"], report["fraud_count"]


class ExpectedRows:
    """Changes the rows of BANK, and keeps the rows that its store must then have."""

    def __init__(self, ring):
        self.ring, directory = ring, ring.directory / "data/banks"
        self.rows = pl.read_csv(directory / f"{BANK}.csv", infer_schema=False)
        spare_rows = pl.read_csv(directory / f"bank-{len(BANKS):03}.csv", infer_schema=False)
        self.new_rows = spare_rows.iter_slices(10 * CHANGED_ROW_COUNT)
        self.erased_rows = self.rows.clear()
        self.file_count = 0

    def get_counts(self):
        return len(self.rows), (self.rows[LABEL] == "1").sum()

    def submit_file(self, command, rows):
        self.file_count += 1
        rows.write_csv(path := self.ring.directory / BANK / f"{self.file_count}.csv")
        self.ring.run(BANK, f"bank {command} {path.name}")

    def change_rows(self):
        """Import rows with some that were erased before, reverse labels, and erase rows."""
        new_rows = next(self.new_rows)
        self.submit_file("import", pl.concat([new_rows, self.erased_rows]))
        self.rows = pl.concat([self.rows, new_rows])
        legitimate_rows = self.rows.filter(pl.col(LABEL) == "0")
        labels = legitimate_rows.head(2).select(ID, pl.lit("1").alias(LABEL))
        self.submit_file("import-labels", labels)
        self.rows = self.rows.update(labels, on=ID)
        erased_rows = legitimate_rows.sample(CHANGED_ROW_COUNT, seed=0)
        self.submit_file("delete-rows", erased_rows.select(ID))
        self.rows = self.rows.join(erased_rows, on=ID, how="anti", maintain_order="left")
        self.erased_rows = pl.concat([self.erased_rows, erased_rows])
        assert count_rows(self.ring) == self.get_counts()


def replace_release(ring, source, *members):
    for member in members:
        ring.stop(member)
        ring.install(member, source)
        ring.start(member)
        if member in REPLICAS:
            ring.wait_for_status("healthy")


def train_until_release(ring, reason):
    """End a paused run after another lap. It overfits its few rows, so its quality may fall."""
    progress = ring.wait_for_status("paused")["progress"]
    ring.run("operator", f"consortium set-laps {(progress['lap'] or progress['lap_count']) + 1}")
    ring.run("operator", f"checkpoint reset-reference --reason {reason}")
    assert ring.wait_for_status("complete")["progress"]["release_id"] >= progress["ledger_length"]


def export_ledger(ring, name):
    ring.run("operator", f"ledger export --output {name}")
    return (ring.directory / "operator" / name).read_text().splitlines()


def list_versions(entries):
    return [json.loads(entry)["version"] for entry in entries]


def predict_scores(ring, member, export_name):
    ring.run(member, f"predict ../{export_name} ../data/test.csv --output scores.csv --offline")
    return pl.read_csv(ring.directory / member / "scores.csv")["fraud_score"].to_numpy()


@contextmanager
def run_scorer(ring):
    """Run `bank serve` beside a client, all of whose requests must succeed. Yield its call."""
    address, is_stopped = find_free_address(), Event()
    rows = pl.read_csv(ring.directory / "data/test.csv", try_parse_dates=True)
    rows = rows.head(20).drop(ID, LABEL).with_columns(pl.col(pl.Datetime).dt.to_string("%FT%T"))
    ring.start("scorer", f"bank serve --bind {address} --workers 1 {BANK_CONFIG}")
    client = httpx.Client(base_url=f"http://{address}", timeout=TIMEOUT_SECONDS, trust_env=False)

    def has_backbone():
        with suppress(httpx.ConnectError):
            return client.get("/healthz").json().get("has_backbone")

    def request_scores():
        response = client.post("/v1/score", json={"rows": rows.to_dicts()})
        assert response.status_code == 200, response.text
        return np.array([result["fraud_score"] for result in response.json()["results"]])

    def send_requests():
        while not is_stopped.wait(0.2):
            request_scores()

    with client, ThreadPoolExecutor() as executor:
        ring.wait_until(has_backbone)
        requests = executor.submit(send_requests)
        try:
            yield request_scores
        finally:
            is_stopped.set()
        requests.result()
    ring.stop("scorer")


def wait_for_served_release(ring, request_scores):
    """Wait until the scorer agrees with `bank predict` of the same installation."""

    def is_served():
        ring.run("scorer", f"bank predict ../data/test.csv --output scores.csv {BANK_CONFIG}")
        expected = pl.read_csv(ring.directory / "scorer/scores.csv")["fraud_score"].to_numpy()
        scores = request_scores()
        return np.allclose(scores, expected[: len(scores)], rtol=0, atol=SCORE_TOLERANCE)

    ring.wait_until(is_served)


def run_faults_with_mixed_releases(ring):
    """Upgrade two replicas and two banks under load. Return the replicas, the old one first."""
    ring.run("operator", "consortium set-laps 100000")
    leader = ring.wait_for_status("running")["leader"]
    first, second = (name for name in REPLICAS if name != leader)
    replace_release(ring, CURRENT_SOURCE, *BANKS[:2], first)
    ring.wait_for_turns(*BANKS)
    ring.run("operator", f"checkpoint flag {ring.wait_for_status('running')['progress']['tip_id']}")
    ring.kill(BANK)
    ring.start(BANK)
    replace_release(ring, CURRENT_SOURCE, second)

    ring.kill(leader)
    shutil.rmtree(ring.directory / leader / "state")
    ring.wait_for_turns(*BANKS)
    ring.start(leader)
    ring.wait_for_status("healthy")
    with ring.suspend_process(first):
        ring.wait_for_turns(BANK)
    ring.run("operator", "consortium pause")
    ring.wait_for_status("healthy")
    return leader, first, second


def assert_backups_restore(ring, old_entries, old_row_counts):
    for member in ("restored-bank", "restored-replica"):
        ring.install(member, CURRENT_SOURCE)
    for member, role in ((BANK, "bank"), (REPLICAS[0], "replica")):
        directory = ring.directory / f"restored-{role}"
        shutil.copytree(ring.directory / member / "kit", directory / "kit")
        shutil.copy(ring.directory / member / f"{role}.toml", directory)
        ring.run(directory.name, f"{role} restore ../{role}-backup")
    assert count_rows(ring, "restored-bank") == old_row_counts
    ring.run(BANK, "bank restore ../bank-backup")
    ring.run(REPLICAS[0], "replica backup ../replica-backup --verify")
    entries = (ring.directory / "replica-backup/ledger.jsonl").read_text().splitlines()
    assert len(entries) > len(old_entries) and entries[: len(old_entries)] == old_entries


@pytest.mark.timeout(1200)
def test_ring_of_the_previous_release_upgrades_under_load_and_loses_nothing(tmp_path):
    released_source = extract_source(RELEASED_COMMIT, tmp_path / "release")
    with InstalledRing(tmp_path) as ring:
        ring.cached_members.add("scorer")
        create_ring(ring, released_source)
        for member in REPLICAS + BANKS:
            ring.start(member)
        ring.wait_for_status("experts")
        amend_charter(ring, "--schema ../data/schema.toml")
        (expected_rows := ExpectedRows(ring)).change_rows()
        ring.wait_for_status("complete")
        ring.wait_until(
            lambda: all(ring.count_events(x, "ledger_segment_archived") for x in REPLICAS)
        )
        old_entries, old_row_counts = export_ledger(ring, "old.jsonl"), expected_rows.get_counts()
        ring.run_each(
            {
                "scorer": f"bank export --output ../old-model {BANK_CONFIG}",
                BANK: "bank backup ../bank-backup",
                REPLICAS[0]: "replica backup ../replica-backup",
            }
        )
        old_scores = predict_scores(ring, "scorer", "old-model")
        assert list((tmp_path / "scorer/kernel-cache").rglob("*.nbc"))

        with run_scorer(ring) as request_scores:
            old_replica, returning_replica, _ = run_faults_with_mixed_releases(ring)
            ring.install("operator", CURRENT_SOURCE)
            amend_charter(ring, "--set training.row_noise=0.03")
            expected_rows.change_rows()
            train_until_release(ring, "mixed")
            wait_for_served_release(ring, request_scores)
        ring.wait_for_status("connected")
        message = ring.run("operator", "consortium upgrade", expected_exit_code=1)
        assert f": {old_replica}, {BANKS[2]}. " in message

        ring.install("scorer", CURRENT_SOURCE)
        with run_scorer(ring) as request_scores:
            replace_release(ring, released_source, BANK, returning_replica)
            assert count_rows(ring) == expected_rows.get_counts()
            expected_rows.change_rows()
            ring.run("operator", "consortium set-laps 100000")
            ring.wait_for_turns(*BANKS)
            ring.run("operator", "consortium pause")
            replace_release(ring, CURRENT_SOURCE, BANK, BANKS[2], returning_replica, old_replica)
            mixed_entries = export_ledger(ring, "mixed.jsonl")
            assert set(list_versions(mixed_entries)) == {RELEASED_LEDGER_VERSION}

            ring.wait_for_status("connected")
            assert f"has version {LEDGER_VERSION}" in ring.run("operator", "consortium upgrade")
            train_until_release(ring, "upgraded")
            wait_for_served_release(ring, request_scores)

        entries = export_ledger(ring, "new.jsonl")
        assert entries[: len(old_entries)] == old_entries
        assert entries[: len(mixed_entries)] == mixed_entries
        assert list_versions(entries)[-1] == LEDGER_VERSION
        ring.install("auditor", released_source)
        verify = "ledger verify ../operator/{}.jsonl --root ../operator/kit/root.pem".format
        ring.run_each({"auditor": verify("mixed"), "operator": verify("new"), BANK: verify("old")})
        ring.run(old_replica, "replica verify-archives")
        for replica in ring.wait_for_status("healthy")["replicas"].values():
            assert replica["lost_object_count"] == 0

        for member in ("scorer", "operator"):  # With and without the release's kernel cache
            scores = predict_scores(ring, member, "old-model")
            np.testing.assert_allclose(scores, old_scores, rtol=0, atol=SCORE_TOLERANCE)
        assert_backups_restore(ring, old_entries, old_row_counts)
        assert count_rows(ring) == expected_rows.get_counts()
