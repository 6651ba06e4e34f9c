"""A panel member answers any bytes with a verdict, and never looks at recall."""

import random

import pytest
import torch

from ringvet.bank.experts.checks import check_expert
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.sample_experts import create_sample_expert
from ringvet.vetting.participant import NoRowsError
from tests.support.wire_fuzzing import mutate_bytes

GENERATOR = GENERATORS["transactions"](0)
SETTINGS = LearningSettings(data_schema=GENERATOR.schema, model=MODEL_PRESETS["tiny"])
ROWS, LABELS = encode_frame(GENERATOR.generate_test_set(2000), GENERATOR.schema)
DATASET = Dataset.from_tensors(ROWS, LABELS)


def create_expert(kind):
    return create_sample_expert(kind, GENERATOR.schema.level_counts, 0)


def test_expert_that_catches_no_fraud_passes():
    assert DATASET.fraud_count
    assert check_expert(create_expert("valid"), SETTINGS, DATASET, seed=0) is None


@pytest.mark.parametrize("kind", ["valid", "flooding", "nan"])
def test_bank_without_legitimate_rows_gives_no_result(kind):
    dataset = Dataset.from_tensors(ROWS, torch.ones(len(ROWS)))

    with pytest.raises(NoRowsError, match="no legitimate rows"):
        check_expert(create_expert(kind), SETTINGS, dataset)


def test_damaged_header_gives_a_format_failure_and_no_exception():
    data, generator, reasons = create_expert("valid"), random.Random(0), set()
    end = 8 + int.from_bytes(data[:8], "little")
    headers = [mutate_bytes(data[8:end], generator) for _ in range(2000)]
    for header in (*headers, data[8:end].replace(b"biases", "\\u001bé".encode() * 200)):
        damaged = len(header).to_bytes(8, "little") + header + data[end:]
        if failure := check_expert(damaged, SETTINGS, DATASET, seed=0):
            reasons.add(failure.reason)

    assert reasons == {"format"}
