"""What every gRPC handler of a replica shares: authorisation, error codes and fresh reads."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import grpc
from google.protobuf.message import DecodeError
from pydantic import ValidationError

from ringvet.consortium.config import describe_validation_error
from ringvet.ledger.entry_log import EntryLogError
from ringvet.ledger.ledger import LeadershipLostError, LedgerUnavailableError
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.statements import MAX_STATEMENT_BYTES
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger
from ringvet.replica.store import STORAGE_ERRORS
from ringvet.transport.access import Context, get_peer_certificate

MAX_DETAIL_LENGTH = 500
"""gRPC replaces a status that does not fit in its metadata."""
UNAVAILABLE_ERRORS = (LedgerUnavailableError, LeadershipLostError, EntryLogError, *STORAGE_ERRORS)


class BaseService:
    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        self._replica, self._ledger, self._log = replica, ledger, replica.log

    @asynccontextmanager
    async def _serve(
        self, context: Context, *roles: Role, require_membership: bool = True
    ) -> AsyncIterator[Identity]:
        """Authorise the caller, and turn errors into "refused" or "try another replica"."""
        access, renewals = self._replica.access, self._replica.renewals
        async with access.authorize(
            context, *roles, require_membership=require_membership
        ) as identity:
            if renewals.is_renewal(identity):
                renewals.add_certificate(identity, get_peer_certificate(context))
            try:
                yield identity
            except ValidationError as error:
                detail = describe_validation_error(error)[:MAX_DETAIL_LENGTH]
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, detail)
            except (InvalidRecordError, DecodeError) as error:
                await context.abort(
                    grpc.StatusCode.INVALID_ARGUMENT, str(error)[:MAX_DETAIL_LENGTH]
                )
            except UNAVAILABLE_ERRORS as error:
                await context.abort(grpc.StatusCode.UNAVAILABLE, str(error))

    async def _catch_up(self) -> None:
        """Make what follows a linearizable read."""
        if not (self._replica.is_ready and self._log.length):
            raise LedgerUnavailableError(self._replica.get_status(self._ledger).activity.describe())
        await self._log.catch_up(self._ledger)

    async def _confirm_leadership(self) -> None:
        """Call before answering a verdict, even with a refusal, since a bank sends it only once."""
        await self._ledger.get_length()  # A linearizable read of the term too.
        if await self._ledger.get_leader() != self._replica.name:
            raise LeadershipLostError("another replica took over")


def limit_size(data: bytes, max_byte_count: int = MAX_STATEMENT_BYTES) -> bytes:
    if len(data) > max_byte_count:
        raise InvalidRecordError(
            f"the statement has {len(data):,} bytes; the limit is {max_byte_count:,}"
        )
    return data
