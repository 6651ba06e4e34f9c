"""Models of an earlier schema keep their scores under a grown one, which can then be learnt."""

import numpy as np
import polars as pl
import pytest
import torch
from torch.nn import functional

from ringvet.data.checks.profile import create_profile
from ringvet.data.checks.reader import CheckedReader
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.encoding import encode_features
from ringvet.data.level_counts import LevelCounts
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.row_encoding import RowEncoder
from ringvet.data.schema_growth import grow_schema
from ringvet.model.added_columns import compute_added_moment
from ringvet.model.backbone import load_backbone
from ringvet.model.config import MODEL_PRESETS, choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.expert import validate_expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import InvalidExpertError, compute_column_sizes
from ringvet.model.experts.training import train_expert
from ringvet.model.inference.network import Network, PackedBackbone, StoredEndLayers
from ringvet.model.privacy import RowNoise
from ringvet.model.sessions.head_table import create_head_table
from ringvet.model.sessions.stream_sample import StreamMoments
from ringvet.model.weights import create_initial_weights
from ringvet.settings import VettingConfig
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.sample_experts import create_sample_expert
from ringvet.vetting.probes import ProbeGrid
from ringvet.vetting.stream.state import StreamState
from tests.support.amendments import add_device_risk_and_wallet, add_new_pattern
from tests.support.stream_moments import add_turn

GENERATOR = GENERATORS["transactions"](0)
SCHEMA = GENERATOR.schema
GROWN = grow_schema(SCHEMA, add_device_risk_and_wallet(SCHEMA))
ADDED_INDEXES = [len(SCHEMA.columns), len(SCHEMA.columns) + 1]
FRAME = add_new_pattern(GENERATOR.generate_test_set(2000), seed=0, share=0.05)
OLD_ROWS, LABELS = encode_frame(FRAME, SCHEMA)
ROWS, _ = encode_frame(FRAME, GROWN)
ROUTED = MODEL_PRESETS["routed"].model_copy(
    update={"width": 32, "hidden_width": 32, "branch_hidden_width": 32, "mixed_precision": False}
)
CONFIGS = {
    "narrow": MODEL_PRESETS["tiny"],
    "fine_ramps": choose_model_config("small", SCHEMA.level_counts, 10**6),
    "routed": ROUTED,
}


def test_earlier_row_is_a_prefix_and_triggers_keep_their_numbers():
    torch.testing.assert_close(ROWS[:, :-2], OLD_ROWS, rtol=0, atol=0, equal_nan=True)
    assert ROWS[:, -2].bool().tolist() == FRAME["channel"].eq_missing("wallet").to_list()
    old, new = ProbeGrid(SCHEMA.level_counts), ProbeGrid(GROWN.level_counts)
    for probe in range(old.probe_count):
        assert new.describe_trigger(GROWN, (probe,)) == old.describe_trigger(SCHEMA, (probe,))
    assert new.describe_trigger(GROWN, (old.probe_count + 2,)) == "channel = wallet"


@pytest.mark.parametrize("config", CONFIGS.values(), ids=CONFIGS)
@torch.no_grad()
def test_end_layers_ignore_added_columns_until_enabled_and_then_only_missing_values(config):
    old = EndLayers(config, SCHEMA.level_counts, b"seed").eval()
    seed_layers, grown = (EndLayers(config, GROWN.level_counts, b"seed").eval() for _ in range(2))
    weights = create_initial_weights(config, 0)
    backbone, packed = load_backbone(config, weights), PackedBackbone(config, weights.numpy())

    def compute_compiled_logits(end_layers, rows):
        stored = StoredEndLayers(end_layers.to_bytes())
        network = Network(config, end_layers.level_counts, packed, stored)
        return torch.from_numpy(network.compute_logits(rows.numpy()))

    torch.testing.assert_close(seed_layers(backbone, ROWS), old(backbone, OLD_ROWS))
    for parameter in old.parameters():
        parameter.add_(torch.linspace(-0.5, 0.5, len(parameter)))
    old.balance_branches(Dataset.from_tensors(OLD_ROWS, LABELS))
    expected = compute_compiled_logits(old, OLD_ROWS)
    grown.load_bytes(old.to_bytes())
    torch.testing.assert_close(compute_compiled_logits(grown, ROWS), expected, rtol=0, atol=1e-6)

    grown.enable_columns(ADDED_INDEXES)

    empty_rows = encode_frame(FRAME, GROWN.withhold_columns(ADDED_INDEXES))[0]
    torch.testing.assert_close(compute_compiled_logits(grown, empty_rows), expected)
    logits = compute_compiled_logits(grown, ROWS)
    assert (logits - expected).abs().max() > 0.01
    torch.testing.assert_close(logits, grown(backbone, ROWS), rtol=0, atol=0.02)
    activations = grown.head(grown.expand_rows(ROWS))
    torch.testing.assert_close(
        create_head_table(grown).apply_head(ROWS), activations, rtol=0, atol=1e-3
    )


def test_banks_derive_the_same_directions_whenever_they_enable_a_column():
    config = CONFIGS["fine_ramps"]
    first_counts = LevelCounts(GROWN.level_counts[:-1], GROWN.founding_count)
    early = EndLayers(config, first_counts, b"seed")
    early.enable_columns(ADDED_INDEXES[:1])
    stepwise, at_once = (EndLayers(config, GROWN.level_counts, b"seed") for _ in range(2))
    stepwise.load_bytes(early.to_bytes())
    for end_layers in (stepwise, at_once):
        end_layers.enable_columns(ADDED_INDEXES)

    torch.testing.assert_close(stepwise.head.rotation, at_once.head.rotation)


def test_experts_and_the_local_model_of_the_earlier_schema_keep_their_logits():
    expert = create_sample_expert("valid", SCHEMA.level_counts, seed=0)
    expected = ExpertSet([expert], SCHEMA.level_counts).compute_logits(OLD_ROWS)
    assert ExpertSet([expert], GROWN.level_counts).compute_logits(ROWS).equal(expected)
    with pytest.raises(InvalidExpertError, match="shapes"):
        validate_expert(
            create_sample_expert("valid", SCHEMA.level_counts[1:], 0), GROWN.level_counts
        )

    model = train_local_model(Dataset.from_tensors(OLD_ROWS, LABELS), SCHEMA.level_counts)
    assert model.compute_held_out_logits(ROWS).equal(model.compute_held_out_logits(OLD_ROWS))
    empty_rows = encode_frame(FRAME, GROWN.withhold_columns(ADDED_INDEXES))[0]
    retrained = train_local_model(Dataset.from_tensors(empty_rows, LABELS), GROWN.level_counts)
    assert retrained.to_bytes() == model.to_bytes()


def test_added_columns_change_no_bin_of_a_wide_schema():
    founding = (0,) * 300
    sizes = compute_column_sizes(LevelCounts((*founding, *[0] * 100), len(founding)))
    assert sizes[:300].tolist() == compute_column_sizes(founding).tolist()
    assert len(sizes) > 300
    assert sizes.sum() <= 10_500


@pytest.mark.parametrize(
    "keys", [None, np.arange(len(ROWS), dtype=np.uint64)], ids=["values", "ids"]
)
def test_added_column_draws_no_new_noise_for_the_founding_ones(keys):
    old = RowNoise(b"secret", 0.1, SCHEMA.level_counts).perturb_rows(OLD_ROWS.numpy(), keys)
    new = RowNoise(b"secret", 0.1, GROWN.level_counts).perturb_rows(ROWS.numpy(), keys)
    np.testing.assert_array_equal(new[:, :-2], old)
    assert (new[:, -1] - ROWS[:, -1].numpy()).std() == pytest.approx(0.1, rel=0.1)


@pytest.mark.parametrize("case", ["present", "absent", "withheld"])
def test_file_rows_and_frame_read_an_absent_or_withheld_column_as_missing(case, tmp_path):
    schema, frame, expected = GROWN, FRAME.head(100), ROWS[:100].numpy().copy()
    if case == "absent":
        frame, expected[:, -1] = frame.drop("device_risk"), np.nan
    elif case == "withheld":
        schema, expected[:, -2:] = GROWN.withhold_columns(ADDED_INDEXES), (0, np.nan)
        frame = frame.with_columns(device_risk=pl.lit("no number"))
    frame.write_parquet(path := tmp_path / "rows.parquet")
    encoder = RowEncoder(schema, InputOptions())

    for actual in (
        np.concatenate(list(FileReader(path, schema, InputOptions()).iterate_rows())),
        encoder.encode_rows(frame.to_dicts()).values,
        encode_features(encoder.convert_frame(frame)[0], schema),
    ):
        np.testing.assert_allclose(actual, expected, atol=1e-6)


@torch.no_grad()
def test_stream_check_scales_a_turn_on_added_columns_down_only_if_it_does_not_expect_them():
    config = CONFIGS["fine_ramps"]
    rows = encode_frame(add_new_pattern(GENERATOR.generate_test_set(20_000), seed=1), GROWN)[0]
    end_layers, generator = EndLayers(config, GROWN.level_counts, b"seed"), torch.Generator()

    def create_moments():
        sample = rows[torch.randint(len(rows), (2048,), generator=generator)]
        values = functional.pad(end_layers.head(end_layers.expand_rows(sample)), (0, 1), value=1)
        weights = *torch.rand(2, len(values), generator=generator), torch.ones(len(values))
        return StreamMoments(*(values.T * item @ values / len(values) for item in weights))

    earlier_moments = [create_moments() for _ in range(20)]
    end_layers.enable_columns(ADDED_INDEXES)
    factors = []
    for added_moment in (None, compute_added_moment(config, GROWN.level_counts)):
        state = StreamState(VettingConfig(), bank_count=4, added_moment=added_moment)
        for moments in earlier_moments:
            state, _ = add_turn(state, moments)
        factors.append(add_turn(state, create_moments())[1].factor)

    assert factors[0] < 0.2
    assert factors[1] > 0.5


def test_replacement_of_an_earlier_expert_learns_the_added_column():
    frame = add_new_pattern(GENERATOR.generate_test_set(20_000), seed=1, share=0.03)
    previous = create_sample_expert("valid", SCHEMA.level_counts, seed=0)
    dataset = Dataset.from_tensors(*encode_frame(frame, GROWN))

    expert = train_expert(dataset, GROWN.level_counts, EnsembleConfig(), previous, seed=0)

    logits = ExpertSet([expert], GROWN.level_counts).compute_logits(ROWS)[:, 0]
    is_risky = ROWS[:, -1] > 2.5
    assert (logits[is_risky] > logits[LABELS == 0].quantile(0.95)).float().mean() > 0.7


@pytest.mark.parametrize("seed", range(2))
def test_expert_gives_no_weight_to_added_columns_without_values(seed):
    frame = GENERATOR.generate_test_set(20_000)
    dataset = Dataset.from_tensors(*encode_frame(frame, GROWN))
    empty_rows = encode_frame(FRAME, GROWN.withhold_columns(ADDED_INDEXES))[0]

    expert = train_expert(dataset, GROWN.level_counts, EnsembleConfig(), seed=seed)

    experts = ExpertSet([expert], GROWN.level_counts)
    assert experts.compute_logits(ROWS).std() > 0.1
    assert experts.compute_logits(ROWS).equal(experts.compute_logits(empty_rows))


def test_scoring_warns_of_an_added_column_that_the_file_lacks(tmp_path):
    FRAME.drop("device_risk").write_csv(path := tmp_path / "rows.csv")
    reader = CheckedReader(path, GROWN, InputOptions())
    frames = [frame for frame, _ in reader.iterate_frames(require_label=False)]
    statistics = compute_statistics(pl.concat(frames), GROWN)

    findings = reader.list_findings(create_profile(statistics, statistics))

    assert [(item.column, item.is_error) for item in findings] == [("device_risk", False)]
