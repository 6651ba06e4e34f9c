"""SafeSplit's and ZORRO's rules choose the bases that their formulas say."""

import numpy as np
import scipy.fft
import torch
from torch import Tensor

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings
from ringvet.vetting.policy import WindowEntry
from ringvet.vetting.rank_policies import SafeSplitPolicy, ZorroPolicy, compute_low_band

SETTINGS = LearningSettings(
    data_schema=Schema(label="label", columns=(NumericColumn(name="x"),)),
    model=MODEL_PRESETS["tiny"],
)
PARENT = torch.randn(1024, generator=torch.Generator().manual_seed(0))


def create_window(updates: list[Tensor]) -> list[WindowEntry]:
    return [
        WindowEntry(index, lambda update=update: PARENT + update, lambda: PARENT)
        for index, update in enumerate(updates, 1)
    ]


def test_low_band_matches_scipy() -> None:
    spectrum = scipy.fft.dctn(PARENT.view(32, 32).numpy(), norm="ortho")
    expected = spectrum[np.add.outer(np.arange(32), np.arange(32)) < 16]

    np.testing.assert_allclose(compute_low_band(PARENT), expected, atol=1e-4)


def test_zorro_favours_the_newest_and_drops_the_oldest_of_similar_updates() -> None:
    window = create_window([scale * PARENT for scale in (1.0, 1.0, 1.0, 1.3)])

    assert ZorroPolicy(SETTINGS).select_base(window) == (4, 1)


def test_zorro_drops_a_much_larger_candidate() -> None:
    window = create_window([scale * PARENT for scale in (1.0, 0.9, 1.0, 3.0)])

    assert ZorroPolicy(SETTINGS).select_base(window) == (2, 4)


def test_safesplit_walks_back_past_outliers_and_prunes_the_oldest() -> None:
    generator = torch.Generator().manual_seed(1)
    scales = [0.01] * 13 + [1.0] * 12
    updates = [scale * torch.randn(1024, generator=generator) for scale in scales]

    base_id, pruned_id = SafeSplitPolicy(SETTINGS).select_base(
        create_window([updates[0], *updates[:-1]])
    )

    assert (base_id, pruned_id) == (14, 1)
