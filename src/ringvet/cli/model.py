"""`ringvet model`: the models that a bank has exported or stored."""

import json
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.bank_rows import load_config
from ringvet.cli.member_options import ConfigOption, JsonOption, load_member_config, print_table
from ringvet.cli.predict import print_warning

if TYPE_CHECKING:
    from ringvet.serving.flags import ModelCheck
    from ringvet.serving.following.store import Alias, ModelRecord, ModelStore

app = typer.Typer(help="Check and choose the model that scores.", no_args_is_help=True)

ModelIdArgument = Annotated[str, typer.Argument(metavar="ID", help="From `ringvet model list`.")]


@app.command("check")
def check_export(
    model: Annotated[Path, typer.Argument(help="An exported model.")], config: ConfigOption = None
) -> None:
    """Exit with status 0 only if the ring confirms that no part of an export is flagged."""
    from ringvet.model.export import load_manifest
    from ringvet.serving.flags import check_models, get_shared_parts
    from ringvet.transport.client import ClusterUnavailableError

    member_config, manifest = load_member_config(config), load_manifest(model)
    parts = get_shared_parts(manifest.release, manifest.expert_digests)
    check = check_models(member_config, [parts])
    check.refuse_flagged_model(model)
    if check.failure:
        raise ClusterUnavailableError(f"{model} cannot be checked: {check.failure}")
    print(f"No part of {model} is flagged. Model ID: {manifest.identity.model_id}")


def open_store(config_path: Path | None) -> "tuple[ModelStore, list[ModelRecord], ModelCheck]":
    """Return the bank's store, its intact models and their flags."""
    from ringvet.serving.flags import check_models
    from ringvet.serving.following.store import ModelStore

    config = load_config(config_path)
    store = ModelStore(config.state_directory)
    records = list(filter(store.is_intact, store.list_records()))
    check = check_models(config, [record.parts for record in records])
    if check.failure and records:
        print_warning(f"the models are not checked for new flags: {check.failure}")
    return store, records, check


def set_alias(store: "ModelStore", alias: "Alias", model_id: str, check: "ModelCheck") -> None:
    from ringvet.serving.flags import FlaggedModelError, list_part_keys

    keys = list_part_keys(store.find_record(model_id).parts)
    if reasons := [check.flagged_parts[key] for key in keys if key in check.flagged_parts]:
        raise FlaggedModelError(f"model {model_id} must not score: {'; '.join(reasons)}")
    store.set_alias(alias, model_id)


@app.command("list")
def list_models(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List the models that `bank serve` and Scorer.follow have stored, the newest first."""
    from ringvet.serving.following.store import LATEST, select_served_record

    store, records, check = open_store(config)
    pinned_id, shadow_id = store.get_alias("pinned"), store.get_alias("shadow")
    shadow_id = records[0].model_id if records and shadow_id == LATEST else shadow_id
    served = select_served_record(records, pinned_id, check.flagged_parts)
    rows = [
        {
            "model_id": record.model_id,
            "assembled": f"{datetime.fromtimestamp(record.assembly_unix_seconds, UTC):%FT%TZ}",
            "release": record.parts.release_id,
            "expert_count": len(record.parts.expert_digests),
            "has_local_model": record.has_local_model,
            "is_served": record is served and not record.has_flagged_part(check.flagged_parts),
            "is_pinned": record.model_id == pinned_id,
            "is_shadow": record.model_id == shadow_id,
            "is_flagged": record.has_flagged_part(check.flagged_parts),
            "directory": str(store.directory / record.model_id),
        }
        for record in records
    ]
    if as_json:
        print(json.dumps(rows, indent=2))
    elif not rows:
        print("No model is stored. `ringvet bank serve` and Scorer.follow store them.")
    else:
        keys = "model_id", "assembled", "release", "expert_count"
        statuses = "served", "pinned", "shadow", "flagged"
        cells = [
            ["-" if row[key] is None else str(row[key]) for key in keys]
            + [", ".join(status for status in statuses if row[f"is_{status}"])]
            for row in rows
        ]
        print_table(["Model ID", "Assembled", "Release", "Experts", "Status"], cells)


@app.command("pin")
def pin_model(model_id: ModelIdArgument, config: ConfigOption = None) -> None:
    """Serve a stored model in place of newer ones, for as long as no part of it is flagged."""
    store, _, check = open_store(config)
    set_alias(store, "pinned", model_id, check)
    print(f"Pinned model {model_id}. `ringvet model unpin` returns to the newest.")


@app.command("unpin")
def unpin_model(config: ConfigOption = None) -> None:
    """Serve the newest model again."""
    from ringvet.serving.following.store import ModelStore

    ModelStore(load_config(config).state_directory).set_alias("pinned", None)
    print("No model is pinned, so the newest is served.")


@app.command("rollback")
def roll_back_model(config: ConfigOption = None) -> None:
    """Pin the newest unflagged model that is older than the served one."""
    from ringvet.serving.following.store import UnknownModelError, select_served_record

    store, records, check = open_store(config)
    served = select_served_record(records, store.get_alias("pinned"), check.flagged_parts)
    for record in records[records.index(served) + 1 :] if served else ():
        if not record.has_flagged_part(check.flagged_parts):
            store.set_alias("pinned", record.model_id)
            print(f"Pinned model {record.model_id}. `ringvet model unpin` returns to the newest.")
            return
    raise UnknownModelError("no older unflagged model is stored. See `ringvet model list`.")


@app.command("shadow")
def set_shadow_model(
    model_id: Annotated[str, typer.Argument(metavar="ID|latest|none")], config: ConfigOption = None
) -> None:
    """Have `bank serve` compare a model with the served one, on a sample of the traffic."""
    from ringvet.serving.following.store import LATEST, ModelStore

    if model_id in (LATEST, "none"):
        store = ModelStore(load_config(config).state_directory)
        store.set_alias("shadow", LATEST if model_id == LATEST else None)
    else:
        store, _, check = open_store(config)
        set_alias(store, "shadow", model_id, check)
    print(f"The shadow model is {model_id}. /metrics compares it with the served one.")
