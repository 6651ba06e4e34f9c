"""A follower's connection to the replicas. No poll waits for a disk or holds an idle stream.

A bank may have many followers, and all of their streams count against its max_stream_count.
"""

import asyncio
import os
import random
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import structlog

from ringvet.backoff import iterate_backoff_delays
from ringvet.concurrency import run_in_daemon_thread
from ringvet.consortium.config import ClientConfig, NodeConfig
from ringvet.consortium.connection import create_client
from ringvet.errors import RingvetError
from ringvet.protocol.model_status import ModelStatus, SharedParts
from ringvet.serving.flags import list_release_ids
from ringvet.serving.following.store import get_file_version
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import IDENTITY_FILE, ROSTER_FILE, Credentials
from ringvet.transport.pool import ClusterUnavailableError
from ringvet.transport.roster_exchange import follow_roster

logger = structlog.get_logger()

KIT_INTERVAL_SECONDS = 1.5
ROSTER_INTERVAL_SECONDS, FIRST_ROSTER_RETRY_SECONDS, MAX_ROSTER_RETRY_SECONDS = 60.0, 1.0, 15.0
"""Between two reads of the replicas' rosters: on average, and while connections fail."""
CHANNEL_OPTIONS = (("grpc.keepalive_timeout_ms", 2000),)
"""gRPC also makes this the TCP_USER_TIMEOUT, so a partition closes the connection, and a slow
replica does not. TCP's backoff would keep it silent for seconds after the partition."""


class RingLink:
    def __init__(self, config: ClientConfig) -> None:
        self._config, self._credentials = config, config.load_credentials()
        self._roster = self._credentials.roster
        self._roster.detach_files()
        self._client = self._create_client()
        self._has_failed = asyncio.Event()

    async def fetch_status(self, models: Sequence[SharedParts]) -> ModelStatus:
        """Call it from one task at a time. Raises RING_ERRORS."""
        if self._client.credentials is not self._credentials:
            await self._client.close_channels()
            self._client = self._create_client()
        try:
            return await self._client.get_model_status(list_release_ids(models))
        except ClusterUnavailableError:
            if self._client.has_failed_connection():  # A replica may have a new key or address.
                self._has_failed.set()
            raise

    async def fetch_roster(self) -> None:
        async with follow_roster(self._client.addresses, None, self._credentials):
            pass

    async def refresh_roster(self) -> None:
        """Run for ever. A change that `bank run` stores arrives sooner, through follow_kit."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(0.5, 1.5) * ROSTER_INTERVAL_SECONDS):
                    await self._has_failed.wait()
            delays = iterate_backoff_delays(FIRST_ROSTER_RETRY_SECONDS, MAX_ROSTER_RETRY_SECONDS)
            for seconds in delays:
                self._has_failed.clear()
                await self.fetch_roster()
                await asyncio.sleep(seconds)
                if not self._has_failed.is_set():
                    break

    async def follow_kit(self) -> None:
        """Run for ever: adopt a rotated or renewed key, and merge the stored roster."""
        merged_state, reported_problem = None, None
        while True:
            try:
                roster = self._roster.to_bytes()
                state = await run_in_daemon_thread(self._list_file_versions), roster
                if state != merged_state:
                    loaded = await run_in_daemon_thread(self._load_credentials, roster)
                    self._roster.merge_roster(loaded.roster.to_bytes())
                    if (loaded := replace(loaded, roster=self._roster)).certificate_pem != (
                        self._credentials.certificate_pem
                    ):
                        self._credentials = loaded
                merged_state, reported_problem = state, None
            except (RingvetError, OSError) as error:
                if str(error) != reported_problem:
                    logger.error("kit_unreadable", error=(reported_problem := str(error)))
            await asyncio.sleep(KIT_INTERVAL_SECONDS)

    def _create_client(self) -> RingClient:
        client = create_client(self._config, self._credentials)
        client.channel_options = CHANNEL_OPTIONS
        client.prefer_replica(random.choice(client.replica_names))  # Spreads the banks' polls.
        return client

    def _list_file_versions(self) -> list[object]:
        config = self._config
        paths = [config.kit_directory / IDENTITY_FILE, config.kit_directory / ROSTER_FILE]
        if isinstance(config, NodeConfig) and not os.access(config.kit_directory, os.W_OK):
            paths.append(config.state_directory / ROSTER_FILE)
        return [path.exists() and get_file_version(path) for path in paths]

    def _load_credentials(self, roster: bytes) -> Credentials:
        (credentials := self._config.load_credentials()).roster.merge_roster(roster)
        return credentials
