"""The TOML files of replicas, banks, operators and auditors. See docs/configuration.md."""

import ipaddress
import itertools
import os
import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Self, TypeVar
from urllib.parse import urlsplit

import tomli_w
from pydantic import (
    AfterValidator,
    Field,
    NonNegativeInt,
    PositiveFloat,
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
COMMAND_DIRECTORY = Path("acknowledged-commands")


class ConfigError(RingvetError):
    """A configuration file is missing or invalid."""


def split_address(address: str) -> tuple[str, int]:
    """Return the host, without the brackets of an IPv6 address, and the port."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if not match or not 0 < int(match[3]) <= MAX_PORT:
        raise ValueError(f"{address!r} is not HOST:PORT with a port from 1 to {MAX_PORT}")
    return match[1] or match[2], int(match[3])


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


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
    follows_moves: bool = Field(default=True, exclude_if=lambda item: item)
    """False keeps these addresses when the replica announces another, as a proxy needs."""

    @field_validator("name")
    @classmethod
    def check_name(cls, name: str) -> str:
        validate_name(name, Role.REPLICA)
        return name


class ClientConfig(Document):
    """What every member needs to reach the ring. Operators and auditors need no more."""

    kit_directory: ConfigPath
    command_directory: ConfigPath | None = None
    """An operator's stored commands. It must exist. None is COMMAND_DIRECTORY beside the kit."""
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
    metrics_address: Address | None = None
    """Serves Prometheus metrics, without authentication. None opens no port."""

    def _load_role_credentials(self, role: Role) -> Credentials:
        credentials = Credentials.load(self.kit_directory, self.state_directory)
        if (identity := credentials.identity).role is not role:
            raise KitError(
                f"{self.kit_directory} is the kit of {identity.role} {identity.name!r}, "
                f"not of a {role}. Correct kit_directory."
            )
        return credentials


class ArchiveLocation(Document):
    """Either a directory, or a bucket of an S3-compatible store."""

    directory: ConfigPath | None = None
    endpoint: str | None = None
    bucket: Annotated[str, StringConstraints(pattern=r"^[\w.-]+$")] | None = None
    region: str = "us-east-1"
    credentials_path: ConfigPath | None = None
    """A private TOML file. None takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."""
    root_certificate_path: ConfigPath | None = None

    @field_validator("endpoint")
    @classmethod
    def normalize_endpoint(cls, endpoint: str | None) -> str | None:
        if endpoint is None:
            return None
        url = urlsplit(endpoint.lower().rstrip("/"))
        if url.username or url.path or url.query or not url.hostname or url.port == 0:
            raise ValueError("must be https://HOST or https://HOST:PORT")
        if url.scheme != "https" and not (url.scheme == "http" and is_loopback(url.hostname)):
            raise ValueError(f"{endpoint!r} must use https, since it is not on loopback")
        return f"{url.scheme}://{url.netloc}".removesuffix(":443" if url.scheme == "https" else "")

    @model_validator(mode="after")
    def check_kind(self) -> Self:
        if not (bool(self.endpoint) == bool(self.bucket) != bool(self.directory)):
            raise ValueError("set either directory, or endpoint and bucket")
        return self


class ArchiveSettings(Document):
    targets: tuple[ArchiveLocation, ...] = ()
    backup_directory: ConfigPath | None = None
    """A directory of `ringvet replica backup`, which then counts as one of the two copies."""
    local_checkpoint_count: PositiveInt = 1024
    """The newest checkpoints, whose objects stay on the replica's disk."""
    local_entry_count: PositiveInt = 16_384
    """The newest ledger entries, which stay on the replica's disk."""
    segment_entry_count: PositiveInt = 4096
    """Ledger entries that move to the archives together. Keep it equal on all replicas."""
    recheck_bytes_per_second: PositiveFloat = 16e6
    recheck_interval_seconds: PositiveFloat = 86400.0
    """From the end of one pass over the archives to the start of the next."""

    @model_validator(mode="after")
    def check_targets(self) -> Self:
        if self.backup_directory and not self.targets:
            raise ValueError("backup_directory needs an archive in [[archive.targets]]")
        for first, second in itertools.combinations(self.targets, 2):
            if first.bucket and (first.endpoint, first.bucket) == (second.endpoint, second.bucket):
                raise ValueError(f"two targets name the bucket {first.bucket!r}")
        return self


class ReplicaConfig(NodeConfig):
    bind_address: Address
    etcd_peer_bind_address: Address = _follow_port("bind_address", 1)
    etcd_client_bind_address: Address = _follow_port("bind_address", 2)
    timeouts: Timeouts = Timeouts()
    limits: PeerLimits = PeerLimits()
    compares_speed: bool = True
    """Whether this replica replaces a slower leader, and is replaced by a faster follower."""
    archive: ArchiveSettings = ArchiveSettings()

    @model_validator(mode="after")
    def check_archive_directories(self) -> Self:
        """Compare the names only, since a volume may hang. ArchiveSet finds the other aliases."""
        paths = [self.state_directory, self.archive.backup_directory]
        paths += [target.directory for target in self.archive.targets]
        absolute_paths = [Path(os.path.normpath(path.absolute())) for path in paths if path]
        for inner, outer in itertools.permutations(absolute_paths, 2):
            if inner.is_relative_to(outer):
                raise ValueError(f"[archive]: {inner} is not independent of {outer}")
        return self

    def load_credentials(self) -> Credentials:
        credentials = self._load_role_credentials(Role.REPLICA)
        if all(replica.name != credentials.identity.name for replica in self.replicas):
            raise ConfigError(f"[[replicas]] lacks this replica, {credentials.identity.name!r}")
        return credentials


class BankConfig(NodeConfig):
    data_path: ConfigPath
    labels_path: ConfigPath | None = None
    """A directory into which files of late labels are delivered."""
    label_delay_days: NonNegativeInt = 90
    """The age at which an unlabelled row counts as legitimate."""
    retention_days: PositiveInt | None = None
    """Erases older rows, which bounds disk and memory. It is off because an erased row may be the
    last copy. Set it for a rolling window or a legal limit. See journal/row-store.md."""
    pattern_lifetime_days: Annotated[float, Field(gt=0)] = 90.0
    """For how long, by this machine's clock, the bank's patterns have their own share of alerts."""
    max_knowledge_age_seconds: Annotated[float, Field(ge=3)] = 3600.0
    """For how long `bank serve` and Scorer.follow score with a backbone without the ring."""
    retained_model_count: Annotated[int, Field(ge=2, le=64)] = 8
    end_layer_backups: tuple[ConfigPath, ...] = ()
    """Directories into which old end layers are moved, which bounds the disk. It is off because
    only the bank knows which storage is safe. Set it for a long run. See journal/archives.md."""
    local_end_layer_count: PositiveInt = 64
    input: InputOptions = InputOptions()

    @model_validator(mode="after")
    def validate_retention(self) -> Self:
        if self.retention_days is not None and self.retention_days <= self.label_delay_days:
            raise ValueError(
                f"retention_days = {self.retention_days} erases each unlabelled row before it "
                f"counts as legitimate at label_delay_days = {self.label_delay_days}. Raise "
                "retention_days, or lower label_delay_days to the time that your labels take"
            )
        return self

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
    if "bind_address" in fields:
        return parse_config(ReplicaConfig, fields, path)
    config = parse_config(ClientConfig, fields, path)
    if config.command_directory or config.kit_directory.parent.resolve() == path.resolve().parent:
        return config
    # The kit may have moved away from the stored commands, so their absence must be an error.
    directory = config.kit_directory.parent / COMMAND_DIRECTORY
    return config.model_copy(update={"command_directory": directory})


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
