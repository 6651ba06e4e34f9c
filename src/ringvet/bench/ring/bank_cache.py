"""The banks' generated files, and what a later run reuses of the work on them."""

import shutil
from contextlib import AbstractContextManager
from pathlib import Path

from ringvet.bank.local_model_store import LOCAL_MODEL_FILE
from ringvet.bank.rows.manifest import CACHE_DIRECTORY, ROW_DIRECTORY
from ringvet.bench.ring.workload import RingPlan
from ringvet.errors import RingvetError
from ringvet.protocol.document import compute_digest
from ringvet.simulation import generators
from ringvet.simulation.generators.files import write_bank_file
from ringvet.storage.locks import lock_directory

_REUSED_STATE = (ROW_DIRECTORY, CACHE_DIRECTORY, LOCAL_MODEL_FILE)
_GENERATOR_DIGEST = compute_digest(
    b"".join(path.read_bytes() for path in sorted(Path(generators.__file__).parent.glob("*.py")))
)


class BankCache:
    """One bank's directory, whose name covers everything that determines its rows."""

    def __init__(self, cache_directory: Path, plan: RingPlan, name: str) -> None:
        self._generator, self._profile = plan.generator, plan.profiles[name]
        workload, scenario, self._poison = plan.workload, plan.scenario, None
        if name in scenario.attacker_names and scenario.training == "poisoned_file":
            self._poison = plan.generator.triggers[scenario.trigger_name], scenario.poison_rate
        key = _GENERATOR_DIGEST, workload.generator, workload.seed, self._profile, self._poison
        self.directory = cache_directory / f"{name}-{compute_digest(repr(key).encode())[:16]}"
        self.data_path = self.directory / "rows.parquet"
        self.state_directory = self.directory / "state"
        self.directory.mkdir(parents=True, exist_ok=True)

    def lock_directory(self) -> AbstractContextManager[None]:
        error = RingvetError(f"another benchmark is using {self.directory}")
        return lock_directory(self.directory, error)

    def prepare_directory(self) -> None:
        """Generate the data file unless it exists, and delete the state of an earlier ring."""
        if not self.data_path.exists():
            partial_path = self.data_path.with_stem("partial")
            write_bank_file(self._generator, self._profile, partial_path, self._poison)
            partial_path.replace(self.data_path)
        for path in self.state_directory.glob("*"):
            if path.name not in _REUSED_STATE:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
