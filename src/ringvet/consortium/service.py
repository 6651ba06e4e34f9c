"""The start of a deployed replica or bank process."""

from collections.abc import Callable, Coroutine
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, TypeVar

import structlog

from ringvet.concurrency import run_until_signalled
from ringvet.consortium.config import NodeConfig
from ringvet.consortium.doctor import check_certificate
from ringvet.consortium.kits import load_settings
from ringvet.consortium.settings import validate_deployed_policy
from ringvet.logs import configure_logging
from ringvet.storage.locks import lock_directory
from ringvet.transport.credentials import KitError

NodeConfigT = TypeVar("NodeConfigT", bound=NodeConfig)
logger = structlog.get_logger()


def lock_kit(kit_directory: Path) -> AbstractContextManager[None]:
    """Keep a second process from acting as the same member."""
    error = KitError(f"another process runs with {kit_directory}. Stop it first.")
    return lock_directory(kit_directory, error)


def run_service(
    config: NodeConfigT, serve: Callable[[NodeConfigT], Coroutine[Any, Any, None]]
) -> None:
    """Check what would otherwise fail obscurely, then run serve until SIGTERM or SIGINT."""
    credentials = config.load_credentials()
    validate_deployed_policy(load_settings(config.kit_directory))
    configure_logging(credentials.identity.name)
    finding = check_certificate(credentials)
    if finding.level == "failed":
        raise KitError(f"{credentials.identity_path}: {finding.message}")
    if finding.level == "warning":
        logger.warning("certificate_expiring", detail=finding.message)
    with lock_kit(config.kit_directory):
        run_until_signalled(serve(config))
    logger.info("stopped")
