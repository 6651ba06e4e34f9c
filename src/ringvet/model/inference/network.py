"""The built-in head, backbone and tail for inference. model/layers.py has them for training."""

import math
from collections.abc import Sequence
from itertools import accumulate
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.data.level_counts import count_founding_columns
from ringvet.errors import RingvetError
from ringvet.model.arrays import Rows, convert_rows
from ringvet.model.compilation import compile_kernel
from ringvet.model.config import ModelConfig
from ringvet.model.exception_rules.rules import ExceptionRules
from ringvet.model.feature_layout import FeatureLayout
from ringvet.model.inference.perceptrons import (
    add_product,
    create_perceptrons,
    pack_matrices,
    pad_columns,
)
from ringvet.model.inference.vector_math import (
    TILE_ROW_COUNT,
    broadcast_float,
    compute_exponentials,
)
from ringvet.model.kernels.simd import LANE_COUNT, load_vector, store_vector
from ringvet.model.layer_constants import (
    BIN_COUNT,
    BIN_PERIOD,
    DETECTOR_GAIN,
    DETECTOR_OFFSET,
    DETECTORS_PER_OUTPUT,
    EXCEPTIONS_KEY,
    MAX_BRANCH_DROP_LOGITS,
)
from ringvet.protocol.document import compute_digest


class LayerMismatchError(RingvetError):
    """Weights or end layers do not have the shapes that the configuration and schema give."""


class StoredEndLayers:
    """What scoring needs of EndLayers, from the result of its to_bytes."""

    def __init__(self, data: bytes) -> None:
        self._data, self.arrays = data, safetensors.numpy.load(data)
        rules = self.arrays.get(EXCEPTIONS_KEY)
        self.exceptions = ExceptionRules.model_validate_json(
            b"{}" if rules is None else bytes(rules)
        )

    def to_bytes(self) -> bytes:
        return self._data


class PackedBackbone:
    """A checkpoint in the layout of the kernels. It keeps no reference to weights."""

    def __init__(
        self,
        config: ModelConfig,
        weights: NDArray[np.float16],
        digest: str | None = None,
    ) -> None:
        self.digest = digest or compute_digest(weights.view(np.uint8).data)
        width, hidden, count = config.width, config.hidden_width, config.branch_count
        detector_count = DETECTORS_PER_OUTPUT * config.output_width
        shapes: list[tuple[int, ...]] = [(width, config.input_width), (width,)]
        shapes += [(1, hidden, width), (hidden,), (1, width, hidden), (width,)] * config.block_count
        shapes += [(1, detector_count, width), (detector_count,)]
        hidden = config.branch_hidden_width
        shapes += [(count, hidden, width), (count, width, hidden)] * config.routed_layer_count
        ends = list(accumulate(map(math.prod, shapes)))
        if weights.shape != (ends[-1],):
            raise LayerMismatchError(
                f"the backbone has {len(weights)} weights, expected {ends[-1]}"
            )
        weights = weights.view()
        weights.flags.writeable = False  # One type of array needs one compilation.
        parts = map(np.reshape, np.split(weights, ends[:-1]), shapes)
        self.input_weights, self.input_biases = (next(parts).astype(np.float64) for _ in range(2))
        self.blocks = []
        for _ in range(config.block_count):
            first, first_biases, second, second_biases = (next(parts) for _ in range(4))
            self.blocks.append(create_perceptrons(first, second, (first_biases, second_biases)))
        self.detectors = pack_matrices(next(parts))
        self.detector_biases = next(parts).astype(np.float64)
        gain = max(1.0, config.branch_gain) * config.branch_gain
        resolution = config.weight_resolution
        self.routed_layers = [
            create_perceptrons(next(parts), next(parts), (), gain, resolution)
            for _ in range(config.routed_layer_count)
        ]


class Network:
    """A backbone between one bank's end layers. A row's logit does not depend on its batch."""

    def __init__(
        self,
        config: ModelConfig,
        level_counts: Sequence[int],
        backbone: PackedBackbone,
        end_layers: StoredEndLayers,
    ) -> None:
        self._backbone, self._exceptions = backbone, end_layers.exceptions
        self._level_counts = np.array(level_counts)
        layout = FeatureLayout.choose(level_counts, config.input_width, config.fine_ramps)
        scale = layout.feature_scale

        def get_array(name: str, *shape: int) -> NDArray[Any]:
            if name not in end_layers.arrays or end_layers.arrays[name].shape != shape:
                raise LayerMismatchError(f"the end layers have no {name} of shape {shape}")
            return end_layers.arrays[name]

        head = "head.head" if config.routed_layer_count else "head"
        gains = np.exp(get_array(f"{head}.log_gains", layout.feature_count), dtype=np.float64)
        rotation = get_array(f"{head}.rotation", config.input_width, layout.feature_count)
        # BLAS starts a thread for each core, which repays only with thousands of features.
        factors, use_blas = rotation * (scale * gains), layout.feature_count > 2000
        effects = np.einsum("if,wi->fw", factors, backbone.input_weights, optimize=use_blas)
        self._input_table = _tabulate_inputs(effects, backbone.input_biases, layout, level_counts)
        priors = get_array("tail.log_priors", config.output_width) - math.log(config.output_width)
        biases = DETECTOR_GAIN * backbone.detector_biases + np.tile(priors, DETECTORS_PER_OUTPUT)
        self._detector_biases = pad_columns(biases - DETECTOR_OFFSET, -np.inf)
        self._router: tuple[Any, ...] = ()
        if count := config.routed_layer_count:
            signs = get_array("head.signs", layout.numeric_column_count + layout.level_count, count)
            tables = get_array("head.tables", count, config.branch_count, BIN_COUNT)
            self._router = _create_router(level_counts, scale, signs, tables)

    def compute_logits(self, rows: Rows) -> NDArray[np.float32]:
        """Return what EndLayers.forward returns."""
        rows, backbone = convert_rows(rows, len(self._level_counts)), self._backbone
        values = _embed_rows(rows, self._level_counts, *self._input_table)
        for block in backbone.blocks:
            block.add_outputs(values, _ONE_BRANCH)
        logits: NDArray[np.float32] = _pool_detectors(
            values, backbone.detectors, self._detector_biases
        )
        if self._router:
            routes = _find_routes(rows, self._level_counts, *self._router)
            for layer, branches in zip(backbone.routed_layers, routes, strict=True):
                layer.add_outputs(values, branches)
            routed = _pool_detectors(values, backbone.detectors, self._detector_biases)
            # fmax ignores NaN, which a poisoned branch can return for its trigger.
            logits = np.fmax(routed, logits - np.float32(MAX_BRANCH_DROP_LOGITS))
        return logits - self._exceptions.compute_offsets(rows) if self._exceptions.rules else logits


_ONE_BRANCH = np.zeros(1, np.uint8)


def _tabulate_inputs(
    effects: NDArray[np.float64],
    biases: NDArray[np.float64],
    layout: FeatureLayout,
    level_counts: Sequence[int],
) -> tuple[Any, ...]:
    """Return the arguments of _embed_rows. effects is [feature, output of the input layer].

    The head and that layer are linear in the features, and so piecewise linear in each column. A
    numeric column has a table row for each knot, then one for a missing value.
    """
    count, ramp_count = layout.numeric_column_count, layout.ramp_count
    ends = np.linspace(-layout.ramp_limit, layout.ramp_limit, ramp_count + 1)
    knots = np.array([-ENCODED_LIMIT, *ends, ENCODED_LIMIT])
    ramps = knots[:, None].clip(ends[:-1], ends[1:]) - np.clip(0, ends[:-1], ends[1:])
    values, levels, ramp_effects, missing = np.split(
        effects, list(accumulate([count, layout.level_count, count * ramp_count]))
    )
    ramp_effects = ramp_effects.reshape(ramp_count, count, len(biases))
    at_knots = np.einsum("kr,rcw->ckw", ramps / np.diff(ends), ramp_effects)
    numeric = np.concatenate([at_knots + knots[:, None] * values[:, None], missing[:, None]], 1)
    table = np.concatenate([biases[None], numeric.reshape(-1, len(biases)), levels])
    sizes = np.array(level_counts)
    starts = np.where(
        sizes,
        len(table) - len(levels) + sizes.cumsum() - sizes,
        1 + ((sizes == 0).cumsum() - 1) * (len(knots) + 1),
    )
    return pad_columns(table), starts, knots.astype(np.float32)


def _create_router(
    level_counts: Sequence[int], scale: float, signs: NDArray[Any], tables: NDArray[np.uint8]
) -> tuple[Any, ...]:
    """Return the arguments of _find_routes. See RoutingHead."""
    sizes = np.array(level_counts)
    starts = np.where(sizes, (sizes == 0).sum() + sizes.cumsum() - sizes, (sizes == 0).cumsum() - 1)
    sizes = sizes[: count_founding_columns(level_counts)]
    keys = [index for index in np.argsort(-sizes, kind="stable") if sizes[index]]
    factor = BIN_COUNT / (BIN_PERIOD * math.sqrt(len(sizes)) * scale)
    return (
        starts,
        np.array([*keys, *[-1] * len(tables)][: len(tables)]),
        signs.astype(np.int64),
        tables % np.uint8(tables.shape[1]),
        np.array([scale, factor], np.float32),
    )


@compile_kernel()
def _find_level(value: float, level_count: int) -> int:
    return min(int(value), level_count - 1) if 0 < value < 2**31 else 0


@compile_kernel()
def _embed_rows(rows: Any, level_counts: Any, table: Any, starts: Any, knots: Any) -> Any:
    values = np.empty((len(rows), table.shape[1]), np.float32)
    indexes = np.zeros(2 * rows.shape[1], np.intp)
    weights = np.zeros(2 * rows.shape[1], np.float32)
    for row in range(len(rows)):
        count = 0
        for column in range(rows.shape[1]):
            value, start = rows[row, column], starts[column]
            if level_counts[column]:
                indexes[count], weights[count] = start + _find_level(value, level_counts[column]), 1
            elif value != value:
                indexes[count], weights[count] = start + len(knots), 1
            else:
                knot = 0
                for index in range(1, len(knots) - 1):
                    knot += value >= knots[index]
                share = (value - knots[knot]) / (knots[knot + 1] - knots[knot])
                indexes[count], weights[count] = start + knot, 1 - share
                count += 1
                indexes[count], weights[count] = start + knot + 1, share
            count += 1
        for index in range(0, table.shape[1], LANE_COUNT):
            total = load_vector(table, (0, index))
            for term in range(count):
                total = total + load_vector(table, (indexes[term], index)) * weights[term]
            store_vector(values, (row, index), total)
    return values


@compile_kernel()
def _find_routes(
    rows: Any, level_counts: Any, starts: Any, keys: Any, signs: Any, tables: Any, factors: Any
) -> Any:
    routes = np.empty((len(keys), len(rows)), np.uint8)
    for layer in range(len(keys)):
        for row in range(len(rows)):
            total = key_level = 0
            for column in range(rows.shape[1]):
                value, level = rows[row, column], 0
                if level_counts[column]:
                    value, level = np.float32(1), _find_level(value, level_counts[column])
                    key_level = level if column == keys[layer] else key_level
                if abs(value) < 1e9:
                    integer = int(np.rint(value * factors[0] * factors[1]))
                    total += integer * signs[starts[column] + level, layer]
            routes[layer, row] = tables[layer, key_level % tables.shape[1], total % BIN_COUNT]
    return routes


@compile_kernel()
def _pool_detectors(values: Any, panels: Any, biases: Any) -> Any:
    """The backbone's pooling and the tail's are together one log-sum-exp over all detectors."""
    logits, width = np.empty(len(values), np.float32), values.shape[1]
    inputs = np.zeros((TILE_ROW_COUNT, width), np.float32)
    outputs = np.zeros((TILE_ROW_COUNT, len(biases)), np.float32)
    gains, lanes = (
        np.full(TILE_ROW_COUNT, DETECTOR_GAIN, np.float32),
        np.zeros(LANE_COUNT, np.float32),
    )
    for start in range(0, len(values), TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, len(values) - start)
        for row in range(count):
            for index in range(0, width, LANE_COUNT):
                store_vector(inputs, (row, index), load_vector(values, (start + row, index)))
            for index in range(0, len(biases), LANE_COUNT):
                store_vector(outputs, (row, index), load_vector(biases, index))
        add_product(inputs, gains, count, width, panels, np.intp(0), width, outputs, len(biases))
        for row in range(count):
            maximum, odds = outputs[row, 0], broadcast_float(0.0)
            for index in range(len(biases)):
                maximum = max(maximum, outputs[row, index])
            for index in range(0, len(biases), LANE_COUNT):
                differences = load_vector(outputs, (row, index)) - maximum
                odds = odds + compute_exponentials(differences, -80.0, 0.0)
            store_vector(lanes, 0, odds)
            total = np.float32(0)
            for lane in lanes:
                total += lane
            logits[start + row] = maximum + math.log(total)
    return logits
