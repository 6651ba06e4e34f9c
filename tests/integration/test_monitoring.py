"""The dashboard in a real browser, the HTML report and the metrics, on a running cluster."""

import re
import subprocess
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import httpx
import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.connection import call_ring, submit_command
from ringvet.protocol.commands import FlagCheckpoint, PauseRing, ResumeRing
from ringvet.simulation.cluster import LocalCluster, find_free_address
from tests.support.browser import run_in_browser, run_outside_event_loop
from tests.support.commands import RINGVET, run_command, wait_until
from tests.support.live_cluster import list_log_events, list_records, run_as_operator, wait_for
from tests.support.procedures import create_procedure_spec, erase_disks, pause_ring, run_as_replica

MARKUP = "<img src=x onerror=alert(1)>"

pytestmark = pytest.mark.xdist_group("monitoring")


def fetch_state(cluster):
    return call_ring(cluster.operator_config, lambda client: client.get_state(120))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("monitoring")
    spec = create_workload_spec(directory, attack_name="nan_frame")
    spec = replace(spec, metrics_addresses={"replica-0": find_free_address()})
    with LocalCluster(directory, spec) as cluster:
        wait_until(lambda: fetch_state(cluster).tip.height >= 12)
        submit_command(cluster.operator_config, PauseRing(reason=MARKUP))
        wait_until(lambda: not fetch_state(cluster).open_attempts)
        wait_until(lambda: all(map(fetch_state(cluster).is_expert_decided, cluster.bank_configs)))
        yield cluster


@contextmanager
def run_dashboard(cluster, *options):
    command = [RINGVET, "dashboard", "--bind", find_free_address(), *options]
    with subprocess.Popen(
        command, cwd=cluster.directory / "operator", stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process.stdout.readline().split()[-1], process
        finally:
            process.terminate()


def test_dashboard_follows_a_rollback_and_a_dead_replica(cluster):
    tip_id = fetch_state(cluster).list_updates()[-1]

    def watch_ring(page):
        page.goto(url)
        expect(page.locator("#activity")).to_contain_text(MARKUP)
        expect(page.locator("#lineage")).to_contain_text("non_finite")
        expect(page.locator("#phases")).to_contain_text("handoff")
        expect(page.locator("#ring circle:not(.track)")).to_have_count(len(cluster.bank_configs))
        page.click(f"#verdicts-{tip_id} summary")
        for action in (FlagCheckpoint(checkpoint_id=tip_id), ResumeRing()):
            run_outside_event_loop(submit_command, cluster.operator_config, action)
        expect(page.locator(f"#attempt-{tip_id} .badge")).to_have_text("flagged")
        expect(page.locator("#interventions")).to_contain_text("rolled back")
        expect(page.locator(f"#verdicts-{tip_id} div").first).to_be_visible()
        run_outside_event_loop(submit_command, cluster.operator_config, PauseRing())
        cluster.kill("replica-2", restart=False)
        expect(page.locator("#replicas tr", has_text="replica-2")).to_contain_text("no answer")
        expect(page.locator("#activity .badge")).to_contain_text("degraded")
        cluster.start("replica-2")
        process.terminate()
        expect(page.locator("#stale")).to_be_visible()

    with run_dashboard(cluster) as (url, process):
        run_in_browser(watch_ring)


def test_refused_bank_logs_the_reason(cluster):
    events = {bank: list_log_events(cluster, bank, "turn_refused") for bank in cluster.bank_configs}
    records = list_records(cluster)
    refusal = next(item for item in records if getattr(item, "reason", None) == "non_finite")
    cause = "The bank sent infinite or NaN values."

    assert [
        (bank, event["reason"], event["cause"], event["detail"])
        for bank in events
        for event in events[bank]
        if event["attempt_id"] == refusal.attempt_id
    ] == [(records[refusal.attempt_id].bank, "non_finite", cause, refusal.detail)]


def test_report_of_an_exported_ledger_needs_no_server(cluster):
    directory = cluster.directory / "operator"
    run_command("ledger", "export", cwd=directory)
    run_command("report", "ledger.jsonl", cwd=directory)

    def read_report(page):
        page.goto((directory / "report.html").as_uri())
        expect(page.locator("#refusals")).to_contain_text("non_finite")
        expect(page.locator("#interventions")).to_contain_text(MARKUP)

    run_in_browser(read_report)


def test_dashboard_without_a_password_answers_only_loopback_names_and_only_reads(cluster):
    with run_dashboard(cluster) as (url, _), httpx.Client(trust_env=False, timeout=60) as client:
        assert client.get(url).status_code == 200
        assert client.get(url, headers={"Host": "rebound.example"}).status_code == 400
        assert client.post(url).status_code == 405
    arguments = ("dashboard", "--bind", "0.0.0.0:8420")
    message = run_command(*arguments, cwd=cluster.directory / "operator", expected_exit_code=1)
    assert "--password-file and --tls-file are required" in message


def test_dashboard_with_a_password_requires_it(cluster, tmp_path):
    (path := tmp_path / "password").write_text("a long enough password\r\n")
    path.chmod(0o600)
    with (
        run_dashboard(cluster, "--password-file", path) as (url, _),
        httpx.Client(trust_env=False, timeout=60) as client,
    ):
        assert client.get(url).status_code == 401
        assert client.get(url, auth=("any", "another password")).status_code == 401
        assert client.get(url, auth=("any", "a long enough password")).status_code == 200
        assert client.get(url, auth=("Jürgen", "a long enough password")).status_code == 200
        for header in (b"Basic", b"Basic a", b"Basic \xfc", b"Bearer a long enough password"):
            assert client.get(url, headers={"Authorization": header}).status_code == 401


def test_metrics_agree_with_the_ledger(cluster):
    def read_samples():
        url = f"http://{cluster.spec.metrics_addresses['replica-0']}/metrics"
        families = text_string_to_metric_families(httpx.get(url, trust_env=False).text)
        return {(s.name, *s.labels.values()): s.value for item in families for s in item.samples}

    wait_until(lambda: not fetch_state(cluster).open_attempts)
    state = fetch_state(cluster)
    wait_until(lambda: read_samples()["ringvet_ledger_length",] == state.length)
    samples = read_samples()
    assert samples["ringvet_lineage_turns",] == state.tip.height
    assert samples["ringvet_is_paused",] == 1
    assert samples["ringvet_attempts_total", "train", "non_finite"] >= 1
    assert samples["ringvet_phase_seconds_count", "train"] >= 12


def test_dashboard_of_a_replica_shows_that_replica(cluster):
    def check_page(page):
        page.goto(url)
        expect(page.locator("#replicas td:first-child")).to_have_text(list(cluster.replica_configs))

    config_path = cluster.kits.replicas["replica-0"].with_name("replica.toml")
    with run_dashboard(cluster, "--config", config_path) as (url, _):
        run_in_browser(check_page)


def test_dashboard_of_a_suspended_member_is_outdated_until_it_is_resumed(cluster):
    bank = list(cluster.bank_configs)[-1]

    def watch_ring(page):
        page.goto(url)
        expect(page.locator("#activity .badge")).to_have_text("paused")
        run_outside_event_loop(run_as_operator, cluster, "member", "suspend", bank)
        expect(page.locator("#activity")).to_contain_text("not an active member")
        expect(page.locator("#outdated")).to_be_visible()
        run_outside_event_loop(run_as_operator, cluster, "member", "resume", bank)
        expect(page.locator("#activity .badge")).to_have_text("paused")
        expect(page.locator("#outdated")).to_have_count(0)

    config_path = cluster.kits.banks[bank].with_name("bank.toml")
    with run_dashboard(cluster, "--config", config_path) as (url, _):
        run_in_browser(watch_ring)


def test_neither_selected_text_nor_a_dead_majority_leaves_a_view_that_looks_live(cluster):
    def watch_ring(page):
        page.goto(url)
        expect(page.locator("#activity .badge")).to_have_text("paused")
        page.evaluate("getSelection().selectAllChildren(document.querySelector('h1'))")
        for name in ("replica-1", "replica-2"):
            cluster.kill(name, restart=False)
            stack.callback(cluster.start, name)
        expect(page.locator("#stale")).to_be_visible()
        expect(page.locator("#stale")).to_contain_text("frozen")
        page.click("#activity")
        expect(page.locator("#activity .badge")).to_have_text("unavailable")
        expect(page.locator("#outdated")).to_contain_text(re.compile(r"date from 2.* UTC"))
        expect(page.locator("#stale")).to_be_hidden()

    with run_dashboard(cluster) as (url, _), ExitStack() as stack:
        run_in_browser(watch_ring)
    wait_for(cluster, "healthy")


def test_dashboard_drops_the_entries_that_a_forced_recovery_abandons(tmp_path):
    def restore_backup():
        erase_disks(cluster, "replica-0")
        run_as_replica(cluster, "replica-0", "restore", tmp_path / "backup")
        run_as_replica(cluster, "replica-0", "recover", "--yes")

    def watch_ring(page):
        page.goto(url)
        expect(page.locator(f"#attempt-{tip_id} .badge")).to_have_text("flagged")
        run_outside_event_loop(restore_backup)
        cluster.start("replica-0")
        expect(page.locator(f"#attempt-{tip_id} .badge")).to_have_text("accepted")
        expect(page.locator("#interventions")).to_contain_text("forced a recovery")
        expect(page.locator("#interventions")).not_to_contain_text("flag_checkpoint")
        expect(page.locator("main")).to_contain_text("of this operator: flag_checkpoint")
        expect(page.locator("#activity .badge")).to_contain_text("paused")

    with LocalCluster(tmp_path, create_procedure_spec(tmp_path, 1, 2)) as cluster:
        wait_until(lambda: fetch_state(cluster).tip.height)
        pause_ring(cluster)
        run_as_replica(cluster, "replica-0", "backup", tmp_path / "backup")
        run_as_operator(cluster, "checkpoint", "flag", tip_id := fetch_state(cluster).tip.id)
        with run_dashboard(cluster) as (url, _):
            run_in_browser(watch_ring)
