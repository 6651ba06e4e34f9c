"""Fixtures and helpers that test_model_unusual_rows.py shares with other tests."""

from dataclasses import replace

from tests.support.model_ensemble import create_linear_expert, fit_experts


def create_non_negative_ensemble():
    ensemble = fit_experts([create_linear_expert(0, 1.0)], row_count=3000, fraud_count=100)
    value_ranges = ((0.0, 4.0),) * 3 + ensemble.calibration.value_ranges[3:]
    calibration = ensemble.calibration.model_copy(update={"value_ranges": value_ranges})
    return replace(ensemble, calibration=calibration)
