"""`bank serve` and Scorer.follow under load, while the ring releases, flags and fails."""

import json
import os
import shutil
import time
from contextlib import ExitStack, suppress

import polars as pl
import psutil
import pytest

from ringvet import Scorer
from ringvet.consortium.config import save_config
from ringvet.model.export import MODEL_FILE_NAME, load_model
from ringvet.serving.flags import FlaggedModelError
from ringvet.serving.following.plan import SILENCE_TIMEOUT_SECONDS
from ringvet.serving.following.store import FALLBACK_DIRECTORY, LOCAL_MODEL_DIRECTORY, ModelStore
from ringvet.serving.following.switch import (
    REFRESH_INTERVAL_SECONDS,
    NoModelError,
)
from ringvet.storage.locks import try_lock_directory
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    rotate_key,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)
from tests.support.serving import convert_to_json_rows, list_followers, run_load, run_server

pytestmark = pytest.mark.xdist_group("bank_serve")

BANK, MAX_AGE_SECONDS = "bank-000", 12
AGE_RESOLUTION_SECONDS = 0.001


def wait_until_export_is_refused(server, rows, flag_time):
    """Until then, every answer must report knowledge from before flag_time."""

    def is_refused():
        start_time, body = time.monotonic(), server.post_rows(rows).json()
        assert not is_confirmed_after(flag_time, start_time, body.get("knowledge_age_seconds"))
        return "is flagged" in body.get("error", "")

    wait_until(is_refused)


def is_confirmed_after(flag_time, start_time, age_seconds):
    """Return whether an age that was read after start_time shows a poll after flag_time."""
    return age_seconds is not None and start_time - age_seconds > flag_time + AGE_RESOLUTION_SECONDS


class Bank:
    """One bank of a complete ring, and the scores of every model that it may serve."""

    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.kits.banks[BANK].parent
        self.store = ModelStore(cluster.bank_configs[BANK].state_directory)
        self.rows = convert_to_json_rows(pl.read_csv(cluster.directory / "test.csv").head(50))

    def run_model_command(self, *arguments):
        return run_command("model", *arguments, "-c", self.directory / "bank.toml")

    def wait_for_release(self, server):
        """Return the record of the current release's model, once server scores with it."""
        state = get_state(self.cluster)
        release_id = state.release and state.release.id

        def is_served():
            return any(
                record.parts.release_id == release_id
                and record.parts.expert_digests == state.list_experts(release_id)
                and record.model_id == server.get_health().get("model_id")
                for record in self.store.list_records()[:1]
            )

        wait_until(is_served)
        return self.store.list_records()[0]

    def assert_right_answers(self, exchanges):
        """Return the model of each id that answered."""
        models, scores = {}, {}
        for path in self.store.directory.rglob(MODEL_FILE_NAME):
            scorer = Scorer(load_model(path))
            models[scorer.model_id] = scorer.model
            scores[scorer.model_id] = scorer.score_rows(self.rows)
        assert {item.status for item in exchanges} == {200}
        for item in exchanges:
            expected = scores[item.body["model_id"]][item.row_index].fraud_score
            assert item.body["results"][0]["fraud_score"] == pytest.approx(expected, abs=1e-5)
        return models

    def flag_parts(self, exchanges, followed, *arguments):
        """Return the flag's time, and the ids of the models that score once a poll reported it.

        No result depends on a speed. test_follower.py checks that the polls fit within 5 s.
        """
        run_as_operator(self.cluster, "checkpoint", "flag", *arguments)
        flag_time = time.monotonic()

        def is_flag_known():
            now = time.monotonic()
            return is_confirmed_after(flag_time, now, followed.knowledge_age_seconds) and any(
                is_confirmed_after(flag_time, x.start_time, x.body.get("knowledge_age_seconds"))
                for x in exchanges
            )

        def list_later_ids():
            later = (item for item in exchanges if item.start_time > expiry_time)
            return [item.body["model_id"] for item in later if item.status == 200]

        wait_until(is_flag_known)
        expiry_time = time.monotonic() + REFRESH_INTERVAL_SECONDS
        wait_until(lambda: len(list_later_ids()) > 20)
        return flag_time, set(list_later_ids())

    def lock_store(self, stack):
        """Keep every follower from assembling a model until stack is closed."""

        def try_lock():
            stack.close()
            return stack.enter_context(try_lock_directory(self.store.directory))

        wait_until(try_lock)


@pytest.fixture(scope="module")
def bank(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("ring"), 5, 2) as cluster:
        wait_for(cluster, "complete")
        wait_for(cluster, "experts")
        yield Bank(cluster)


def test_releases_pins_and_flags_change_the_model_without_a_failed_request(bank, tmp_path):
    cluster = bank.cluster
    with ExitStack() as stack, ExitStack() as store_lock:
        server = stack.enter_context(run_server(bank.directory, "bank", "serve", "--workers", 2))
        first = bank.wait_for_release(server)
        followed = stack.enter_context(Scorer.follow(bank.directory / "bank.toml"))
        assert followed.score_row(bank.rows[0]).model_id == first.model_id
        exchanges = stack.enter_context(run_load(server, bank.rows))

        train_lap(cluster)
        second = bank.wait_for_release(server)
        assert second.parts.release_id > first.parts.release_id
        wait_until(lambda: followed.model_id == second.model_id)

        rolled_back_id = bank.store.list_records()[1].model_id
        assert rolled_back_id in bank.run_model_command("rollback")
        bank.run_model_command("shadow", "latest")
        wait_until(lambda: ("ringvet_shadow_info", second.model_id) in server.read_metrics())
        wait_until(lambda: server.get_health()["model_id"] == rolled_back_id)
        wait_until(lambda: server.read_metrics()["ringvet_shadow_score_difference",] > 0)
        bank.run_model_command("pin", second.model_id)
        wait_until(lambda: server.get_health()["model_id"] == second.model_id)

        shutil.copytree(bank.store.directory / second.model_id, export := tmp_path / "export")
        export_server = stack.enter_context(
            run_server(bank.directory, "serve", export, "--workers", 1)
        )
        assert export_server.get_health()["knowledge_age_seconds"] is not None

        run_as_operator(cluster, "consortium", "pause")
        bank.lock_store(store_lock)
        cluster.kill(wait_for(cluster, "paused")["leader"], restart=False)
        flag_time, ids_after_release_flag = bank.flag_parts(
            exchanges, followed, second.parts.release_id
        )
        assert followed.model_id != second.model_id
        wait_until_export_is_refused(export_server, bank.rows[:1], flag_time)
        with pytest.raises(FlaggedModelError):
            bank.run_model_command("pin", second.model_id)
        listed = json.loads(bank.run_model_command("list", "--json"))
        assert [(row["is_pinned"], row["is_flagged"], row["is_served"]) for row in listed[:2]] == [
            (True, True, False),
            (False, False, True),
        ]

        author = next(name for name in first.parts.expert_digests if name != BANK)
        (follower := server.list_followers()[0]).suspend()  # Only its standby can learn the flag.
        _, ids_after_bank_flag = bank.flag_parts(exchanges, followed, "--bank", author)
        with suppress(psutil.NoSuchProcess):  # Its supervisor kills it after a minute.
            follower.kill()
        assert author not in followed.get_current_scorer().model.expert_digests
        store_lock.close()
        assert author not in bank.wait_for_release(server).parts.expert_digests

    models = bank.assert_right_answers(exchanges)
    for model_id in ids_after_release_flag:
        assert models[model_id].release.get("checkpoint_id") != second.parts.release_id
    for model_id in ids_after_bank_flag:
        assert "checkpoint_id" not in models[model_id].release
        assert author not in models[model_id].expert_digests
    with pytest.raises(NoModelError, match="closed"):
        followed.score_row(bank.rows[0])
    bank.run_model_command("unpin")
    for name in cluster.replica_configs:
        cluster.start(name)
    run_as_operator(cluster, "consortium", "resume")


def test_backbone_is_left_out_while_knowledge_is_stale(bank):
    cluster, config_path = bank.cluster, bank.directory / "bank.toml"
    wait_for(cluster, "complete")
    update = {"max_knowledge_age_seconds": MAX_AGE_SECONDS}
    save_config(cluster.bank_configs[BANK].model_copy(update=update), config_path)
    with run_server(bank.directory, "bank", "serve", "--workers", 1) as server:
        record = bank.wait_for_release(server)
        rotate_key(cluster, cluster.kits.banks[BANK])
        cluster.kill(BANK)
        fallback = Scorer.load(bank.store.directory / record.model_id / FALLBACK_DIRECTORY)
        local = Scorer.load(bank.store.directory / record.model_id / LOCAL_MODEL_DIRECTORY)
        assert local.model.describe_parts() == "the local model"
        rotation_time = time.monotonic()
        wait_until(
            lambda: (
                server.get_health()["knowledge_age_seconds"] < time.monotonic() - rotation_time - 1
            )
        )
        with run_load(server, bank.rows) as exchanges:
            for follower in (followers := server.list_followers()):
                follower.suspend()
            wait_until(lambda: server.get_health()["model_id"] == local.model_id)
            assert server.read_metrics()["ringvet_follower_problem",] == 1
            for follower in followers:
                follower.kill()
            wait_until(lambda: server.get_health()["model_id"] == record.model_id)

            for name in list(cluster.replica_configs)[1:]:  # The first is left without a majority.
                cluster.kill(name, restart=False)
            outage_time = time.monotonic()
            wait_until(lambda: server.get_health()["model_id"] == fallback.model_id)
            assert server.read_metrics()["ringvet_knowledge_age_seconds",] > MAX_AGE_SECONDS
    bank.assert_right_answers(exchanges)
    for item in exchanges:
        age_seconds = item.body["knowledge_age_seconds"]
        assert age_seconds > item.start_time - outage_time - 0.001
        is_local = item.body["model_id"] == local.model_id
        min_age_seconds = SILENCE_TIMEOUT_SECONDS if is_local else MAX_AGE_SECONDS
        assert item.body["has_backbone"] or age_seconds >= min_age_seconds

    with Scorer.follow(config_path) as followed:
        assert followed.model_id == fallback.model_id
    save_config(cluster.bank_configs[BANK], config_path)
    with Scorer.follow(config_path) as followed:
        assert followed.model_id == record.model_id
        assert MAX_AGE_SECONDS < followed.knowledge_age_seconds < 3600

        (bank.store.directory / record.model_id / MODEL_FILE_NAME).write_bytes(b"damaged")
        for follower in list_followers(psutil.Process(os.getpid())):
            follower.kill()
        for name in cluster.replica_configs:
            cluster.start(name)
        wait_until(lambda: followed.knowledge_age_seconds < MAX_AGE_SECONDS)
        wait_until(lambda: bank.store.is_intact(bank.store.list_records()[0]))
        wait_until(lambda: followed.model_id == record.model_id)
