"""Named blobs in a directory or an S3-compatible bucket. Every method blocks."""

import errno
import random
import re
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Any, Protocol, TypeVar

from ringvet.errors import RingvetError
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    Buffer,
    create_directory,
    evict_cached_pages,
    sync_directory,
    write_atomically,
)
from ringvet.storage.locks import create_file_lock

Result = TypeVar("Result")

MAX_ERROR_CHARACTERS = 300
THROTTLING_TIMEOUT_SECONDS = 30.0
MAX_BACKOFF_SECONDS = 4.0
_THROTTLING_PATTERN = re.compile(r"status code: (429|503)\b")


class ArchiveError(RingvetError):
    """An archive does not answer, or cannot be used. This says nothing about its objects."""


class UnreadableBlobError(ArchiveError):
    """A read returned EIO, because of a bad sector or a failed volume."""


class Backend(Protocol):
    location: str

    def read(self, name: str) -> Buffer | None:
        """Return the durable content of name, or None if it does not exist."""

    def contains(self, name: str) -> bool: ...

    def write(self, name: str, data: Buffer) -> None:
        """Create or replace name atomically and durably."""

    def create(self, name: str, data: Buffer) -> None:
        """Like write, but keep an existing blob."""


class DirectoryBackend:
    def __init__(self, directory: Path) -> None:
        self.directory, self.location = directory, str(directory)

    def _get_path(self, name: str) -> Path:
        # Creating the directory of an unmounted volume would fill the disk below its mount point.
        if not self.directory.is_dir():
            raise ArchiveError("the directory does not exist. Mount or create it")
        return self.directory / name

    def read(self, name: str) -> bytes | None:
        try:
            with (path := self._get_path(name)).open("rb") as file:
                evict_cached_pages(file.fileno())
                data = file.read()
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise UnreadableBlobError(f"cannot read {name}: {error.strerror}") from error
        sync_directory(path.parent)  # Another replica may have renamed the file just now.
        return data

    def contains(self, name: str) -> bool:
        return self._get_path(name).is_file()

    def write(self, name: str, data: Buffer) -> None:
        path = self._get_path(name)
        for parent in reversed(Path(name).parents):
            create_directory(self.directory / parent, mode=0o700)
        write_atomically(path, data, PRIVATE_FILE_MODE)

    def create(self, name: str, data: Buffer) -> None:
        with create_file_lock(self._get_path(f".{name}.lock")):
            if not self.contains(name):
                self.write(name, data)


def _describe_bucket_error(error: BaseException) -> str:
    """The library names a TLS or socket error only in the dump that follows its message."""
    message, _, dump = " ".join(str(error).split()).partition(" Debug source:")
    message = re.sub(r"^.*?Error performing .*? - ", "", message)[:MAX_ERROR_CHARACTERS]
    if cause := re.search(r'InvalidCertificate\( ?(\w+)|message: "([^"]+)"', dump):
        return f"{message}: {f'invalid certificate, {cause[1]}' if cause[1] else cause[2]}"
    return message


class BucketBackend:
    def __init__(
        self,
        endpoint: str,
        bucket: str,
        region: str,
        credentials: Mapping[str, str | None],
        root_certificate: bytes | None = None,
    ) -> None:
        """credentials has access_key_id, secret_access_key and token."""
        from obstore.store import S3Store

        self.location = f"{endpoint}/{bucket}"
        options: Any = {
            "allow_http": endpoint.startswith("http://"),
            "allow_invalid_certificates": False,
            "timeout": timedelta(minutes=5),
            "read_timeout": timedelta(seconds=60),
        } | ({"root_certificate": root_certificate} if root_certificate else {})
        credential: Any = {**credentials, "expires_at": None}
        with self._convert_errors():
            self._store = S3Store(
                bucket,
                # AWS_ENDPOINT_URL_S3 in the environment would override endpoint alone.
                endpoint=endpoint,
                aws_endpoint_url_s3=endpoint,
                region=region,
                virtual_hosted_style_request=False,
                # This replaces the library's search, which ends at the metadata service.
                credential_provider=lambda: credential,
                client_options=options,
                retry_config={"max_retries": 2},
            )

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (KeyboardInterrupt, SystemExit):
            raise
        except BaseException as error:  # The library's panics have no other base class.
            raise ArchiveError(_describe_bucket_error(error)) from error

    def _send_request(
        self, request: Callable[[], Result], *ignored: type[Exception]
    ) -> Result | None:
        """Retry request while the store throttles it. Return None for an error in ignored.

        More retries in the library would also delay the report of a store that is down.
        """
        deadline, backoff_seconds = time.monotonic() + THROTTLING_TIMEOUT_SECONDS, 0.25
        while True:
            try:
                with self._convert_errors(), suppress(*ignored):
                    return request()
                return None
            except ArchiveError as error:
                if not _THROTTLING_PATTERN.search(str(error)) or time.monotonic() >= deadline:
                    raise
            time.sleep(random.uniform(0.5, 1) * backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def read(self, name: str) -> memoryview | None:
        return self._send_request(
            lambda: memoryview(self._store.get(name).bytes()), FileNotFoundError
        )

    def contains(self, name: str) -> bool:
        return bool(self._send_request(lambda: self._store.head(name), FileNotFoundError))

    def write(self, name: str, data: Buffer) -> None:
        # An interrupted multipart upload would leave its parts.
        self._send_request(lambda: self._store.put(name, data, use_multipart=False))

    def create(self, name: str, data: Buffer) -> None:
        from obstore.exceptions import AlreadyExistsError

        try:
            self._send_request(
                lambda: self._store.put(name, data, mode="create"), AlreadyExistsError
            )
        except ArchiveError:  # Some stores have no conditional write.
            if not self.contains(name):
                self.write(name, data)
