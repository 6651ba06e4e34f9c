"""Turns the options of `ringvet simulate` into the specification of a local cluster."""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import repeat
from pathlib import Path
from typing import Any, Literal

from ringvet.consortium.config import read_toml
from ringvet.consortium.documents import load_document
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.consortium.settings import override_settings
from ringvet.data.errors import SchemaError
from ringvet.data.loading import count_rows
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema
from ringvet.data.schema_growth import grow_schema
from ringvet.ledger.etcd_binary import find_etcd
from ringvet.model.config import LARGE_PRESETS, MODEL_PRESETS, choose_model_config, find_preset_name
from ringvet.model.schedule import choose_training_config
from ringvet.model.threads import count_usable_cores
from ringvet.protocol.commands import Command, SetLapCount
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import Charter, CommandApplied
from ringvet.protocol.rules import RingRules
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.validation import InvalidRecordError
from ringvet.settings import LearningSettings, TurnKind
from ringvet.simulation.bank_files import scan_data_directory
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.run import RunError
from ringvet.simulation.run_directory import EXTENSION_FILE, RunExtension
from ringvet.simulation.trained_data import count_trained_laps
from ringvet.storage.files import write_atomically
from ringvet.vetting.panel import choose_audit_panel_size
from ringvet.vetting.policies import create_policy

DEFAULT_REPLICA_COUNT = 3
VALIDATION_THREAD_COUNT = 4
RANK_POLICIES = ("safesplit", "zorro")
LARGE_LOCAL_TURN_TIMEOUTS = Timeouts(
    first_step_timeout_seconds=600, step_timeout_seconds=600, turn_timeout_seconds=86_400
)
"""These include the backbone's computation, for which a simulated bank has few threads."""


def find_bank_files(directory: Path) -> dict[str, Path]:
    return scan_data_directory(directory).bank_files


def choose_replica_count() -> int:
    return DEFAULT_REPLICA_COUNT if find_etcd() else 1


def plan_learning(
    row_counts: Sequence[int],
    schema: Schema,
    *,
    lap_count: int | None = None,
    seed: int = 0,
    order: Literal["shuffled", "fixed"] = "shuffled",
    policy: str = "ringvet",
    model: str = "small",
    turn_kind: TurnKind = "split",
) -> tuple[LearningSettings, RingRules]:
    """Return the default settings and rules for banks with row_counts."""
    training, lap_count = choose_training_config(row_counts, lap_count)
    settings = LearningSettings(
        policy=policy,
        turn_kind=turn_kind,
        data_schema=schema,
        model=choose_model_config(model, schema.founding_schema.level_counts, sum(row_counts)),
        training=training,
    )
    rules = RingRules(
        lap_count=lap_count,
        order=order,
        order_seed=seed,
        base_selection="policy" if policy in RANK_POLICIES else "lowest_risk",
        window_size=create_policy(settings).window_size,
        minimum_audit_panel_size=choose_audit_panel_size(row_counts, model),
    )
    return settings, rules


def plan_simulation(
    bank_files: Mapping[str, Path],
    schema: Schema,
    *,
    replica_count: int | None = None,
    seed: int = 0,
    model: str = "small",
    input_options: Mapping[str, InputOptions] | None = None,
    **learning_options: Any,
) -> ClusterSpec:
    """Return a cluster for bank_files. learning_options are those of plan_learning."""
    input_options = input_options or dict.fromkeys(bank_files, DEFAULT_INPUT_OPTIONS)
    options = [input_options[name] for name in bank_files]
    with ThreadPoolExecutor(VALIDATION_THREAD_COUNT) as executor:
        row_counts = list(executor.map(count_rows, bank_files.values(), repeat(schema), options))
    settings, rules = plan_learning(row_counts, schema, seed=seed, model=model, **learning_options)
    # The small models are faster on one thread. A large one has 7 verifiers working at once.
    core_count = count_usable_cores() if model in LARGE_PRESETS else 1
    has_large_local_turns = settings.turn_kind == "local" and model in LARGE_PRESETS
    return ClusterSpec(
        bank_files,
        settings,
        rules,
        replica_count or choose_replica_count(),
        seed,
        input_options=input_options,
        replica_thread_count=core_count,
        bank_thread_count=max(1, core_count // (rules.committee_size + 1)),
        timeouts=LARGE_LOCAL_TURN_TIMEOUTS if has_large_local_turns else Timeouts(),
    )


def override_spec(
    directory: Path, spec: ClusterSpec, settings_path: Path, lap_count: int | None = None
) -> ClusterSpec:
    """Apply a settings file to spec. A run to be resumed must have started with the same one.

    lap_count, which is from --laps or the run to be resumed, takes precedence over the file.
    """
    copy_path, content = directory / "settings.toml", settings_path.read_bytes()
    settings, rules = override_settings(spec.settings, spec.rules, settings_path)
    if not (directory / CHARTER_FILE).exists() and not copy_path.exists():
        write_atomically(copy_path, content)
    # settings_path may be copy_path itself, after an edit.
    digest_path, digest = copy_path.with_suffix(".digest"), compute_digest(content).encode()
    if not (directory / CHARTER_FILE).exists():
        write_atomically(digest_path, compute_digest(copy_path.read_bytes()).encode())
    if digest_path.exists():
        is_same = digest_path.read_bytes() == digest
    else:
        is_same = copy_path.exists() and _admit_settings(directory, settings_path)
    if not is_same:
        raise RunError(f"{directory} holds a run with other settings. Choose another --output.")
    if lap_count is not None:
        rules = rules.model_copy(update={"lap_count": lap_count})
    return replace(spec, settings=settings, rules=rules)


def _admit_settings(directory: Path, settings_path: Path) -> bool:
    """For a run of 0.3.0 or earlier, which has no digest and whose copy may have been edited.

    The file must agree with the charter, and have every key that the run is known to have set.
    """
    keys_path, keys = directory / "settings.keys", _list_keys(read_toml(settings_path))
    known_keys = set(keys_path.read_text().split()) if keys_path.exists() else set()
    if not _contradicts_charter(directory, copy_path := directory / "settings.toml"):
        known_keys |= _list_keys(read_toml(copy_path))
    if _contradicts_charter(directory, settings_path) or not keys >= known_keys:
        return False
    write_atomically(keys_path, "\n".join(sorted(keys)).encode())
    return True


def _list_keys(table: Mapping[str, Any], prefix: str = "") -> set[str]:
    """Return the dotted name of each value in a TOML table."""
    keys = set()
    for key, value in table.items():
        keys |= _list_keys(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key}
    return keys


def _list_commanded_lap_counts(ledger_path: Path) -> list[int]:
    """Return each limit that a command has set. The run rewrites a damaged file."""
    lap_counts = []
    for line in ledger_path.read_bytes().splitlines() if ledger_path.exists() else ():
        with suppress(InvalidRecordError):
            match b'"set_lap_count"' in line and LedgerEntry.from_bytes(line).record:
                case CommandApplied(command=Command(action=SetLapCount(lap_count=int(count)))):
                    lap_counts.append(count)
    return lap_counts


def _contradicts_charter(directory: Path, settings_path: Path) -> bool:
    charter = load_document(Charter, directory / CHARTER_FILE)
    stored = LearningSettings.model_validate_json(charter.settings)
    settings, rules = override_settings(stored, charter.rules, settings_path)
    rules = rules.model_copy(update={"lap_count": charter.rules.lap_count})
    return (settings.to_bytes(), rules.to_bytes()) != (stored.to_bytes(), charter.rules.to_bytes())


def load_stored_options(directory: Path) -> dict[str, Any]:
    """Return the options with which the run in directory started, or {} for a new run."""
    if not (directory / CHARTER_FILE).exists():
        return {}
    charter = load_document(Charter, directory / CHARTER_FILE)
    settings = LearningSettings.model_validate_json(charter.settings)
    identities = list(map(parse_certificate, charter.certificates))
    preset = find_preset_name(settings.model, settings.data_schema.level_counts)
    lap_counts = [charter.rules.lap_count or 0, count_trained_laps(directory)]
    if commanded_counts := _list_commanded_lap_counts(directory / "ledger.jsonl"):
        lap_counts = commanded_counts[-1:]
    if (path := directory / EXTENSION_FILE).exists():
        lap_counts.append(load_document(RunExtension, path).lap_count)
    return ({"model": preset} if preset in MODEL_PRESETS else {}) | {
        "bank_names": {item.name for item in identities if item.role is Role.BANK},
        "replica_count": sum(item.role is Role.REPLICA for item in identities),
        "seed": charter.seed,
        "order": charter.rules.order,
        "policy": settings.policy,
        "turn_kind": settings.turn_kind,
        "lap_count": max(lap_counts) or None,
    }


def resolve_schema(directory: Path, schema: Schema) -> Schema:
    """Return schema, with the columns and levels that a run to be resumed lacks marked as added."""
    if not (directory / CHARTER_FILE).exists():
        return schema
    charter = load_document(Charter, directory / CHARTER_FILE)
    try:
        return grow_schema(
            LearningSettings.model_validate_json(charter.settings).data_schema, schema
        )
    except SchemaError as error:
        raise RunError(
            f"{directory} holds a run with a different schema: {error} Or choose another --output."
        ) from error


def resolve_options(
    directory: Path, bank_names: Iterable[str], **options: object
) -> dict[str, Any]:
    """Fill options that are None from a run to be resumed, and refuse those that contradict it."""
    stored = load_stored_options(directory)
    given: dict[str, Any] = {key: value for key, value in options.items() if value is not None}
    names = set(bank_names)
    if other_names := sorted(names ^ stored.get("bank_names", names)):
        raise RunError(
            f"{directory} holds a run with different banks: {', '.join(map(repr, other_names))} "
            "must be in both the run and --data, or in neither. Restore --data, or choose another "
            "--output."
        )
    for key, value in given.items():
        is_extension = key == "lap_count" and given[key] >= (stored.get(key) or 0)
        if not is_extension and stored.get(key, value) != value:
            detail = f" ({stored[key]}, not {value})"
            raise RunError(
                f"{directory} holds a run with a different {key}{detail}. Resume it with its own "
                "options, or choose another --output."
            )
    if stored and "model" in given and "model" not in stored:
        _require_original_preset(directory, given["model"])
    return {key: value for key, value in stored.items() if key in options} | given


def _require_original_preset(directory: Path, preset: str) -> None:
    """Compare preset with the sizes that the run's [model] settings did not replace."""
    path = directory / "settings.toml"
    overridden_keys = read_toml(path).get("model", {}) if path.exists() else {}
    charter = load_document(Charter, directory / CHARTER_FILE)
    model = LearningSettings.model_validate_json(charter.settings).model
    for key in ("width", "hidden_width", "block_count", "routed_layer_count", "output_width"):
        stored, value = getattr(model, key), getattr(MODEL_PRESETS[preset], key)
        if key not in overridden_keys and stored != value:
            raise RunError(
                f"{directory} holds a run with a different model ({key} is {stored}, not {value} "
                f"as in {preset}). Resume it with its own options, or choose another --output."
            )
