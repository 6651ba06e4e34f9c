"""The TOML files of replicas, banks, operators and auditors. See docs/configuration.md."""

import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Self, TypeVar

import tomli_w
from pydantic import (
    AfterValidator,
    Field,
    PositiveInt,
    StringConstraints,
    ValidationError,
    ValidationInfo,
    field_validator,
    model_validator,
)

from ringvet.data.names import has_undecodable_bytes
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role, validate_name
from ringvet.protocol.timeouts import Timeouts
from ringvet.storage.files import write_atomically
from ringvet.transport.access import PeerLimits
from ringvet.transport.credentials import Credentials, KitError

DocumentT = TypeVar("DocumentT", bound=Document)

_ADDRESS_PATTERN = re.compile(r"(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):(\d{1,5})", re.ASCII)
MAX_PORT = 65535


class ConfigError(RingvetError):
    """A configuration file is missing or invalid."""


def split_address(address: str) -> tuple[str, int]:
    """Return the host, without the brackets of an IPv6 address, and the port."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if not match or not 0 < int(match[3]) <= MAX_PORT:
        raise ValueError(f"{address!r} is not HOST:PORT with a port from 1 to {MAX_PORT}")
    return match[1] or match[2], int(match[3])


def _validate_address(address: str) -> str:
    split_address(address)
    return address


def _resolve_path(path: Path, info: ValidationInfo) -> Path:
    directory: Path | None = info.context
    return directory / path.expanduser() if directory else path


def _follow_port(field_name: str, offset: int) -> Any:
    """Return a field whose default is the address in field_name with offset added to its port."""

    def compute_default(fields: dict[str, str]) -> str:
        host, _, port = fields.get(field_name, "localhost:1").rpartition(":")
        return f"{host}:{int(port) + offset}"

    return Field(default_factory=compute_default, validate_default=True)


Address = Annotated[str, AfterValidator(_validate_address)]
ConfigPath = Annotated[Path, AfterValidator(_resolve_path)]
Device = Annotated[str, StringConstraints(pattern=r"^(auto|cpu|cuda(:\d+)?)$")]


class ReplicaAddress(Document):
    """Where other machines reach one replica. Only replicas use the etcd addresses."""

    name: str
    address: Address
    etcd_peer_address: Address = _follow_port("address", 1)
    etcd_client_address: Address = _follow_port("address", 2)

    @field_validator("name")
    @classmethod
    def check_name(cls, name: str) -> str:
        validate_name(name, Role.REPLICA)
        return name


class ClientConfig(Document):
    """What every member needs to reach the ring. Operators and auditors need no more."""

    kit_directory: ConfigPath
    replicas: Annotated[tuple[ReplicaAddress, ...], Field(min_length=1)]

    @model_validator(mode="after")
    def check_replicas(self) -> Self:
        for key in ("name", "address"):
            values = [getattr(replica, key) for replica in self.replicas]
            if repeated := next((value for value in values if values.count(value) > 1), None):
                raise ValueError(f"two [[replicas]] have the {key} {repeated!r}")
        return self

    def load_credentials(self) -> Credentials:
        return Credentials.load(self.kit_directory)


class NodeConfig(ClientConfig):
    state_directory: ConfigPath
    device: Device = "cpu"
    thread_count: PositiveInt | None = None
    """Threads for tensor operations. None is 1 for a small model, and else one for each core."""

    def _load_role_credentials(self, role: Role) -> Credentials:
        credentials = Credentials.load(self.kit_directory, self.state_directory)
        if (identity := credentials.identity).role is not role:
            raise KitError(
                f"{self.kit_directory} is the kit of {identity.role} {identity.name!r}, "
                f"not of a {role}. Correct kit_directory."
            )
        return credentials


class ReplicaConfig(NodeConfig):
    bind_address: Address
    etcd_peer_bind_address: Address = _follow_port("bind_address", 1)
    etcd_client_bind_address: Address = _follow_port("bind_address", 2)
    metrics_address: Address | None = None
    timeouts: Timeouts = Timeouts()
    limits: PeerLimits = PeerLimits()

    def load_credentials(self) -> Credentials:
        credentials = self._load_role_credentials(Role.REPLICA)
        if all(replica.name != credentials.identity.name for replica in self.replicas):
            raise ConfigError(f"[[replicas]] lacks this replica, {credentials.identity.name!r}")
        return credentials


class BankConfig(NodeConfig):
    data_path: ConfigPath
    input: InputOptions = InputOptions()

    def load_credentials(self) -> Credentials:
        return self._load_role_credentials(Role.BANK)


def describe_validation_error(error: ValidationError) -> str:
    """Return one clause for each invalid key."""
    messages = {"extra_forbidden": "unknown key", "missing": "required key is missing"}
    return "; ".join(
        ": ".join(filter(None, (".".join(map(str, item["loc"])), message)))
        for item in error.errors()
        if item["type"] != "default_factory_not_called"
        for message in [messages.get(item["type"], item["msg"].removeprefix("Value error, "))]
    )


def get_config_path(directory: Path, role: Role) -> Path:
    return directory / f"{role}.toml"


def find_config_path(path: Path | None, *roles: Role) -> Path:
    """Return path, or else the working directory's file for one of roles (default: any)."""
    if path is not None:
        return path
    candidates = [get_config_path(Path(), role) for role in roles or Role]
    existing = [candidate for candidate in candidates if candidate.exists()]
    if not existing:
        raise ConfigError(
            f"{Path.cwd()} has no {' or '.join(map(str, candidates))}. "
            "Change to the member's directory, or pass --config FILE."
        )
    if len(existing) > 1:
        raise ConfigError(f"{' and '.join(map(str, existing))} exist. Choose one with --config.")
    return existing[0]


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except FileNotFoundError:
        raise ConfigError(f"{path} does not exist") from None
    except ValueError as error:
        raise ConfigError(f"{path} is not valid TOML: {error}") from error


def parse_config(config_type: type[DocumentT], fields: dict[str, Any], path: Path) -> DocumentT:
    """Validate the fields read from path, resolving relative paths against its directory."""
    try:
        return config_type.model_validate(fields, context=path.absolute().parent)
    except ValidationError as error:
        raise ConfigError(f"{path}: {describe_validation_error(error)}") from error


def load_replica_config(path: Path) -> ReplicaConfig:
    return parse_config(ReplicaConfig, read_toml(path), path)


def load_bank_config(path: Path) -> BankConfig:
    return parse_config(BankConfig, read_toml(path), path)


def load_config(path: Path) -> ClientConfig:
    """Return the configuration of any member, with the type that its keys imply."""
    fields = read_toml(path)
    if "data_path" in fields:
        return parse_config(BankConfig, fields, path)
    return parse_config(ReplicaConfig if "bind_address" in fields else ClientConfig, fields, path)


def save_config(config: ClientConfig, path: Path) -> None:
    """Write the values that differ from their defaults.

    Paths inside the directory of path are relative, so that a copy never uses the original's files.
    """
    fields = config.model_dump(mode="json", exclude_defaults=True, exclude={"replicas"})
    directory = path.absolute().parent
    for key, value in config:
        if key in fields and isinstance(value, Path) and value.is_relative_to(directory):
            fields[key] = str(value.relative_to(directory))
        if isinstance(value, Path) and has_undecodable_bytes(fields.get(key, "")):
            raise ConfigError(f"{path}: {key} {value} is not UTF-8, as TOML requires. Rename it.")
    keys = None if isinstance(config, ReplicaConfig) else {"name", "address"}
    tables = [tomli_w.dumps(replica.model_dump(include=keys)) for replica in config.replicas]
    write_atomically(path, "\n[[replicas]]\n".join([tomli_w.dumps(fields), *tables]).encode())
