"""The check of an export against the ring, which `predict`, `serve` and `model check` share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from ringvet.model.export import Manifest
    from ringvet.model.scoring import ScoringModel

RingOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "-c",
        envvar="RINGVET_CONFIG",
        help="A member's TOML file, to refuse a flagged export. Default: bank.toml, if it exists.",
    ),
]
OfflineOption = Annotated[
    bool, typer.Option("--offline", help="Ignore any configured ring, and so any flag.")
]
DEFAULT_CONFIG_PATH = Path("bank.toml")


def refuse_flagged_export(
    model: Path, export: "ScoringModel | Manifest", config_path: Path | None, is_offline: bool
) -> tuple[Path | None, bool]:
    """Raise FlaggedModelError if the configured ring has flagged a part of export.

    Return the path of that ring's configuration, if there is one, and whether the ring answered.
    """
    if is_offline or (config_path is None and not DEFAULT_CONFIG_PATH.exists()):
        return None, False
    from ringvet.consortium.config import load_config
    from ringvet.serving.flags import check_models, get_shared_parts

    parts = get_shared_parts(export.release, export.expert_digests)
    config = load_config(config_path := config_path or DEFAULT_CONFIG_PATH)
    check = check_models(config, [parts])
    check.refuse_flagged_model(model)
    if check.failure:
        typer.echo(f"warning: {model} is not checked for new flags: {check.failure}", err=True)
    return config_path, check.failure is None
