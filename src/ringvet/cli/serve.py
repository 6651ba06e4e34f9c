"""`ringvet serve` and `ringvet bank serve`."""

import shutil
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.member_options import ConfigOption
from ringvet.cli.model_checks import OfflineOption, RingOption, refuse_flagged_export
from ringvet.cli.predict import print_quality_note, print_warning
from ringvet.logs import configure_logging

if TYPE_CHECKING:
    from ringvet.serving.server.options import ServerOptions

DEFAULT_ADDRESS, MAX_DEFAULT_WORKER_COUNT = "127.0.0.1:8470", 4

BindOption = Annotated[str, typer.Option("--bind", metavar="HOST:PORT")]
WorkersOption = Annotated[
    int | None,
    typer.Option("--workers", min=1, max=256, help="Default: one for each core, up to 4."),
]
AlertRateOption = Annotated[
    float | None, typer.Option(help="The share of legitimate rows with is_alert. Default: 0.01.")
]
TlsOption = Annotated[
    Path | None, typer.Option("--tls-file", help="PEM private key and certificate, for HTTPS.")
]
TokenOption = Annotated[
    Path | None, typer.Option("--token-file", help="Holds the bearer token that clients must send.")
]
ClientCaOption = Annotated[
    Path | None,
    typer.Option("--client-ca-file", help="Require client certificates from these authorities."),
]


def create_options(
    bind_address: str, worker_count: int | None, alert_rate: float | None, *paths: Path | None
) -> "ServerOptions":
    from ringvet.model.inference.thresholds import DEFAULT_ALERT_RATE, validate_alert_rate
    from ringvet.model.parallel import count_usable_cores
    from ringvet.serving.server.options import ServerOptions

    validate_alert_rate(alert_rate := DEFAULT_ALERT_RATE if alert_rate is None else alert_rate)
    worker_count = worker_count or min(count_usable_cores(), MAX_DEFAULT_WORKER_COUNT)
    configure_logging("server")
    return ServerOptions(bind_address, worker_count, alert_rate, *paths)


def serve_export(
    model: Annotated[Path, typer.Argument(help="An exported model, such as RUN/banks/BANK/model.")],
    bind_address: BindOption = DEFAULT_ADDRESS,
    worker_count: WorkersOption = None,
    alert_rate: AlertRateOption = None,
    tls_path: TlsOption = None,
    token_path: TokenOption = None,
    client_ca_path: ClientCaOption = None,
    config: RingOption = None,
    is_offline: OfflineOption = False,
) -> None:
    """Score over HTTP with an exported model, until SIGTERM or Ctrl-C."""
    from ringvet.serving.server.supervisor import open_server

    paths = tls_path, token_path, client_ca_path
    with open_server(create_options(bind_address, worker_count, alert_rate, *paths)) as server:
        from ringvet.model.export import MODEL_FILE_NAME, load_manifest
        from ringvet.serving.flags import get_shared_parts
        from ringvet.serving.following.process import FollowedExport

        load_manifest(model)  # Its errors name model.
        # A replaced worker must load the export that was checked, even if model is overwritten.
        directory = server.directory
        source = model if model.is_file() else model / MODEL_FILE_NAME
        shutil.copyfile(source, directory / MODEL_FILE_NAME)
        manifest = load_manifest(directory)
        config_path, _ = refuse_flagged_export(model, manifest, config, is_offline)
        if manifest.calibration is None:
            print_warning(f"{model} scores with the backbone alone, with no floor.")
        if not (manifest.calibration and manifest.calibration.alert_curve):
            print_warning(f"{model} has no thresholds, so is_alert only approximates --alert-rate.")
        print_quality_note(manifest.release)
        parts = get_shared_parts(manifest.release, manifest.expert_digests)
        server.serve(config_path, FollowedExport(directory=directory, parts=parts))


def serve_current_model(
    bind_address: BindOption = DEFAULT_ADDRESS,
    worker_count: WorkersOption = None,
    alert_rate: AlertRateOption = None,
    tls_path: TlsOption = None,
    token_path: TokenOption = None,
    client_ca_path: ClientCaOption = None,
    config: ConfigOption = None,
) -> None:
    """Score over HTTP with the newest unflagged model, until SIGTERM or Ctrl-C."""
    from ringvet.consortium.config import find_config_path, load_bank_config
    from ringvet.protocol.identity import Role
    from ringvet.serving.server.supervisor import open_server

    load_bank_config(config_path := find_config_path(config, Role.BANK)).load_credentials()
    paths = tls_path, token_path, client_ca_path
    with open_server(create_options(bind_address, worker_count, alert_rate, *paths)) as server:
        server.serve(config_path)
