"""Which model may score, for a given plan and time, and which models the store keeps."""

import asyncio
import errno
import os
from itertools import pairwise
from types import SimpleNamespace

import pytest
import safetensors.numpy

from ringvet import Scorer
from ringvet.bank.alert_sample_store import SAMPLE_DIRECTORY, SAMPLE_PATTERN
from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.bank.local_model_store import LOCAL_MODEL_FILE
from ringvet.bank.rows.manifest import MANIFEST_FILES, ROW_DIRECTORY
from ringvet.data.encoding import encode_features
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.export import MODEL_FILE_NAME
from ringvet.protocol.model_status import SharedParts
from ringvet.serving.following import switch as switch_module
from ringvet.serving.following.builds import BuildFailedError, BuildScheduler
from ringvet.serving.following.images import ImageStore
from ringvet.serving.following.plan import (
    SILENCE_TIMEOUT_SECONDS,
    ModelSource,
    PlanFile,
    ServingPlan,
    read_clock,
)
from ringvet.serving.following.store import (
    ModelRecord,
    ModelStore,
    list_end_layer_files,
    select_served_record,
    thin_records,
)
from ringvet.serving.following.switch import (
    FLAG_GRACE_SECONDS,
    IMAGE_TIMEOUT_SECONDS,
    LoadedModel,
    ModelSwitch,
    NoModelError,
    Selection,
)
from ringvet.storage.files import write_atomically
from ringvet.storage.locks import try_lock_directory
from tests.support.commands import wait_until
from tests.support.scorer import SCHEMA, export_trained_model, generate_frame

RELEASE_KEYS = {"whole": "release", "fallback": None, "newer": "newer release", "local": None}


@pytest.fixture
def plan_file():
    return PlanFile()


@pytest.fixture
def driver(plan_file, monkeypatch):
    """A switch with a manual clock and loader, which has loaded "whole" and "fallback"."""

    def load_source(source, *_):
        name = source.directory.name
        scorer = SimpleNamespace(model_id=name, model=SimpleNamespace(describe_parts=str))
        scorer.is_threshold_calibrated = name != "newer"
        return LoadedModel(source, scorer, None, bool(RELEASE_KEYS[name]), RELEASE_KEYS[name])

    def publish(model="whole", fallback="fallback", **fields):
        sources = {"model": model, "fallback": fallback}
        fields |= {key: name and ModelSource(directory=name) for key, name in sources.items()}
        plan_file.write_plan(ServingPlan(**{"confirmation_time": 0} | fields, max_age_seconds=60))

    def get_model_id(seconds):
        monkeypatch.setattr(switch_module, "read_clock", lambda: seconds)
        return switch.select_model().get_scorer().model_id

    monkeypatch.setattr(switch_module, "load_source", load_source)
    events = []
    switch = ModelSwitch(plan_file, 0.01, lambda *event: events.append(event))
    publish()
    switch.load_planned_models()
    return SimpleNamespace(switch=switch, publish=publish, get_model_id=get_model_id, events=events)


def test_flagged_release_is_replaced_by_the_fallback_without_the_loader(driver):
    driver.publish("newer", flag_times={"release": 1})
    assert driver.get_model_id(1) == "fallback"

    driver.switch.load_planned_models()
    assert driver.get_model_id(2) == "newer"


def test_flagged_release_scores_only_for_the_grace_period_if_nothing_else_is_loaded(driver):
    driver.publish(fallback=None, flag_times={"release": 1})
    driver.switch.load_planned_models()

    assert driver.get_model_id(1 + FLAG_GRACE_SECONDS - 0.1) == "whole"
    with pytest.raises(NoModelError):
        driver.get_model_id(1 + FLAG_GRACE_SECONDS + 0.1)


def test_flagged_experts_are_left_out_without_the_loader(plan_file, tmp_path):
    directory = export_trained_model(tmp_path, row_count=5000, has_distinct_experts=True)
    source = ModelSource(directory=directory)
    frame, events = generate_frame(200, seed=1), []
    switch = ModelSwitch(plan_file, 0.01, lambda *event: events.append(event))
    plan_file.write_plan(ServingPlan(model=source))
    switch.load_planned_models()
    whole = switch.select_model().model
    assert len(set(whole.scorer.model.expert_digests.values())) == 3
    (flagged_key,) = (key for key, author in whole.expert_authors.items() if author == "b")
    experts = safetensors.numpy.load_file(source.directory / MODEL_FILE_NAME)
    kept = ["a", "c"]
    expected_experts = ExpertSet(
        [experts[f"expert/{x}"].tobytes() for x in kept], SCHEMA.level_counts
    )

    plan_file.write_plan(ServingPlan(model=source, flag_times={flagged_key: 0}))
    wait_until(lambda: switch.select_model().model is not whole)

    model, rows = switch.select_model().get_scorer().model, encode_features(frame, SCHEMA)
    assert sorted(model.expert_digests) == kept and model.identity != whole.scorer.model.identity
    logits = model.ensemble.experts.compute_logits(rows)
    assert logits == pytest.approx(expected_experts.compute_logits(rows), abs=1e-5)
    assert (model.compute_logits(rows) <= whole.scorer.model.compute_logits(rows) + 1e-9).all()
    model_ids = {"model_id": switch.select_model().get_scorer().model_id}
    model_ids["source_model_id"] = whole.scorer.model_id
    assert events[1:] == [("experts_excluded", model_ids | {"authors": "b"})]
    assert whole.exclude_experts(whole.expert_authors).scorer.score_frame(frame).height == 200


def test_age_of_the_plan_removes_the_backbone_without_a_new_plan(driver):
    assert driver.get_model_id(59) == "whole"
    assert driver.get_model_id(61) == "fallback"
    driver.publish(confirmation_time=None)
    assert driver.get_model_id(62) == "fallback"
    driver.publish(confirmation_time=62)
    assert driver.get_model_id(63) == "whole"


def test_only_the_local_model_scores_while_every_follower_is_silent(driver, plan_file):
    driver.publish(local_model=ModelSource(directory="local"), requires_heartbeat=True)
    driver.switch.load_planned_models()
    plan_file.write_heartbeat(1)

    assert driver.get_model_id(1 + SILENCE_TIMEOUT_SECONDS - 0.1) == "whole"
    assert driver.get_model_id(1 + SILENCE_TIMEOUT_SECONDS + 0.1) == "local"
    PlanFile(plan_file.descriptor, slot_index=1).write_heartbeat(10)
    assert driver.get_model_id(11) == "whole"


def test_backbone_stops_within_the_time_of_a_flag_once_the_ring_refuses_the_member(driver):
    driver.publish(is_refused=True)

    assert driver.get_model_id(FLAG_GRACE_SECONDS - 0.1) == "whole"
    assert driver.get_model_id(FLAG_GRACE_SECONDS + 0.1) == "fallback"


def test_age_counts_from_the_start_of_an_export_that_was_never_confirmed(driver):
    driver.publish(fallback=None, is_fixed=True, confirmation_time=None, start_time=10)
    driver.switch.load_planned_models()

    assert driver.get_model_id(69) == "whole"
    with pytest.raises(NoModelError):
        driver.get_model_id(71)


def test_uncalibrated_threshold_is_reported_once_for_each_model(driver):
    driver.publish("newer")
    for _ in range(2):
        driver.switch.load_planned_models()

    reports = [fields for event, fields in driver.events if event == "threshold_uncalibrated"]
    assert [fields["model_id"] for fields in reports] == ["newer"]


def test_plan_without_any_model_leaves_the_fallback_loaded(driver):
    driver.publish(None, None, flag_times={"release": 0})
    driver.switch.load_planned_models()

    assert driver.get_model_id(10) == "fallback"


@pytest.fixture(scope="module")
def export_source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("export")
    return ModelSource(directory=export_trained_model(directory, row_count=5000))


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize("cause", ["expert flag", "release flag", "silence"])
def test_fixed_export_is_never_reduced_and_no_earlier_result_outlasts_a_flag(
    plan_file, export_source, monkeypatch, is_fixed, cause
):
    plan = ServingPlan(model=export_source, is_fixed=is_fixed)
    plan_file.write_plan(plan)
    (switch := ModelSwitch(plan_file, 0.01, lambda *_: None)).load_planned_models()
    whole, later_time = switch.select_model().model, read_clock() + 100
    updates = {
        "expert flag": {"flag_times": {next(iter(whole.expert_authors)): 0}},
        "release flag": {"flag_times": {whole.release_key: 0}},
        "silence": {"requires_heartbeat": True},
    }
    assert Selection(plan, None, 0).may_score(whole)  # A swap alone repeats no request.

    plan_file.write_plan(plan.model_copy(update=updates[cause]))
    monkeypatch.setattr(switch_module, "read_clock", lambda: later_time)

    selection = switch.select_model()
    assert (selection.model is not None) == (cause == "expert flag" and not is_fixed)
    assert not selection.may_score(whole)


def test_model_that_cannot_be_loaded_leaves_its_predecessor(driver):
    driver.publish("damaged")
    driver.switch.load_planned_models()

    assert driver.get_model_id(1) == "whole"
    assert "damaged" in driver.switch.load_error


def test_image_is_awaited_for_a_limited_time_and_briefly_after_a_flag(driver):
    def load_at(seconds):
        driver.get_model_id(seconds)
        driver.switch.load_planned_models()
        return driver.get_model_id(seconds + 0.1)

    driver.switch._images = SimpleNamespace(has_image=lambda _: False)
    driver.publish("newer")
    assert [load_at(1), load_at(2), load_at(2 + IMAGE_TIMEOUT_SECONDS)] == ["whole"] * 2 + ["newer"]

    driver.publish("whole", flag_times={"newer release": 20})
    assert [load_at(20), load_at(21)] == ["fallback", "whole"]


def test_mapped_image_scores_as_the_export_and_a_failed_one_is_empty(tmp_path, monkeypatch):
    def fail_to_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    images, frame = ImageStore(tmp_path), generate_frame(200, seed=1)
    source = ModelSource(directory=export_trained_model(tmp_path, row_count=5000))
    other_source = source.model_copy(update={"file_digest": "other"})
    scorer = switch_module.load_source(source, 0.01).scorer

    images.write_image(source, scorer.model)
    monkeypatch.setattr("ringvet.serving.following.images._write_model", fail_to_write)
    images.write_image(other_source, scorer.model)

    mapped = Scorer(images.map_image(source))
    assert images.has_image(other_source) and images.map_image(other_source) is None
    images.delete_other_images([other_source])
    assert not images.has_image(source)
    assert mapped.model_id == scorer.model_id
    assert mapped.score_frame(frame, 2).equals(scorer.score_frame(frame, 2))


def test_partly_written_plan_is_ignored(plan_file, monkeypatch):
    assert plan_file.read_plan() is None
    plan_file.write_plan(first := ServingPlan(problem="first"))
    assert plan_file.read_plan() == first

    write = os.pwrite
    monkeypatch.setattr(os, "pwrite", lambda file, data, offset: write(file, data[:60], offset))
    plan_file.write_plan(ServingPlan(problem="second"))

    assert plan_file.read_plan() == first


def create_record(number, release_id):
    return ModelRecord(
        model_id=f"{number:016x}",
        input_key="",
        assembly_unix_seconds=number,
        parts=SharedParts(
            run_id="run",
            release_id=release_id,
            release_digest=release_id and "digest",
            expert_digests={"author": str(number)},
        ),
        has_local_model=True,
        file_digests={},
    )


def test_pin_never_overrides_a_flag():
    records = newest, older, without_release = [*map(create_record, (3, 2, 1), (20, 10, None))]
    release_keys = {newest.parts.release_key, older.parts.release_key}

    assert select_served_record(records, None, ()) is newest
    assert select_served_record(records, older.model_id, ()) is older
    for key in (older.parts.release_key, older.parts.get_expert_key("author")):
        assert select_served_record(records, older.model_id, {key}) is newest
    assert select_served_record(records, None, {newest.parts.release_key}) is older
    assert select_served_record(records, newest.model_id, release_keys) is None
    assert select_served_record([without_release], None, release_keys) is without_release


def test_store_keeps_the_newest_models_the_aliased_ones_and_another_release(tmp_path):
    store = ModelStore(tmp_path)
    for number in range(10):
        store.write_record(create_record(number, 20 if number > 4 else 10))
    store.set_alias("pinned", f"{0:016x}")
    store.set_alias("shadow", f"{2:016x}")

    store.delete_old_models(2)

    assert [int(record.model_id) for record in store.list_records()] == [9, 8, 4, 2, 0]


@pytest.mark.parametrize("day_count", [1, 30])
def test_a_model_each_minute_leaves_a_history_of_minutes_hours_and_days(day_count):
    records, template = [], create_record(0, 1)
    for seconds in range(0, day_count * 86_400 + 1, 60):
        record = template.model_copy(update={"assembly_unix_seconds": seconds})
        records = thin_records([record, *records], 8)

    ages = [seconds - record.assembly_unix_seconds for record in records]
    assert len(ages) == 8 and ages[:2] == [0, 60]
    assert min(day_count, 7) * 86_400 <= ages[-1] < 21 * 86_400
    assert all(older < 30 * newer for newer, older in pairwise(ages[1:]))


def test_restored_end_layers_start_an_assembly_and_a_later_turn_does_not(tmp_path):
    scheduler = BuildScheduler(SimpleNamespace(state_directory=tmp_path), tmp_path)
    paths = {x: tmp_path / END_LAYER_DIRECTORY / f"{x}.sum.committed.safetensors" for x in range(9)}
    write_atomically(paths[1], b"")
    update = {"input_key": "key", "end_layer_files": tuple(list_end_layer_files(tmp_path))}
    ModelStore(tmp_path).write_record(create_record(1, release_id=5).model_copy(update=update))

    write_atomically(paths[8], b"")
    assert scheduler._is_current("key")
    paths[1].unlink()
    assert scheduler._is_current("key")
    write_atomically(paths[3], b"")
    assert not scheduler._is_current("key")


def test_model_is_built_again_only_when_an_input_changes(tmp_path, monkeypatch):
    async def run_builder(key):
        keys.append(key)
        if failures:
            raise BuildFailedError(failures.pop())
        store.write_record(create_record(len(keys), None).model_copy(update={"input_key": key}))

    def update_model(selection_digest="first"):
        return asyncio.run(scheduler.update_model(selection_digest))

    (config_path := tmp_path / "bank.toml").touch()
    scheduler = BuildScheduler(SimpleNamespace(state_directory=tmp_path), config_path)
    store, keys, failures = ModelStore(tmp_path), [], []
    monkeypatch.setattr(scheduler, "_run_builder", run_builder)
    assert [update_model(), update_model()] == [True, False]

    sample_name = SAMPLE_PATTERN.replace("[0-9]*", "1")
    for name in (
        LOCAL_MODEL_FILE,
        LOCAL_MODEL_FILE,
        f"{ROW_DIRECTORY}/{MANIFEST_FILES[0]}",
        f"{SAMPLE_DIRECTORY}/{sample_name}",
        config_path.name,
    ):
        write_atomically(tmp_path / name, bytes(len(keys)))
        assert [update_model(), update_model()] == [True, False]

    with try_lock_directory(store.directory):
        assert not update_model("second")
    failures.append("the disk is full")
    assert [update_model("second"), update_model("second")] == [False, False]
    assert len(keys) == 7 and "the disk is full" in scheduler.problem
    assert update_model("third") and scheduler.problem is None
