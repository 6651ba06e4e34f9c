"""Seeded experts, trained once for all experiments that have the same rows."""

from pathlib import Path

from blake3 import blake3

from ringvet.data.dataset import Dataset
from ringvet.model.experts.training import train_expert
from ringvet.settings import LearningSettings
from ringvet.storage.files import write_atomically


class ExpertCache:
    """Keeps experts in memory and, for other processes, in directory."""

    def __init__(self, settings: LearningSettings, seed: int, directory: Path | None) -> None:
        self._level_counts, self._config = settings.data_schema.level_counts, settings.ensemble
        self._seed, self._directory = seed, directory
        self._experts: dict[str, bytes] = {}

    def train_expert(self, dataset: Dataset) -> bytes | None:
        """Return the product's expert for dataset, or None if it has too little fraud."""
        rows, _ = dataset.get_first_rows(dataset.fraud_count, dataset.legitimate_count)
        parameters = self._level_counts, self._config, self._seed, dataset.fraud_count
        key = blake3(repr(parameters).encode()).update(rows.numpy().tobytes()).hexdigest()
        if key not in self._experts:
            self._experts[key] = self._load_or_train(key, dataset)
        return self._experts[key] or None

    def _load_or_train(self, key: str, dataset: Dataset) -> bytes:
        path = self._directory / f"{key}.expert" if self._directory else None
        if path and path.exists():
            return path.read_bytes()
        data = train_expert(dataset, self._level_counts, self._config, seed=int(key[:8], 16)) or b""
        if path:
            write_atomically(path, data)
        return data
