"""The leader's check of an amendment. One that replicas cannot load would stop them all."""

import asyncio

from ringvet.consortium.amendments import check_amendment
from ringvet.errors import RingvetError
from ringvet.protocol.amendments.documents import AmendCharter
from ringvet.protocol.amendments.rules import find_proposal_fault
from ringvet.protocol.state import RingState
from ringvet.protocol.validation import InvalidRecordError, require


async def require_valid_amendment(state: RingState, amendment: AmendCharter) -> None:
    """Raise InvalidRecordError if the settings after amendment are invalid.

    The fold refuses it if another one is made or enacted before its append.
    """
    require(not (fault := find_proposal_fault(state, amendment)), str(fault))
    try:
        consent = await asyncio.to_thread(check_amendment, state.model_copy(), amendment)
    except RingvetError as error:
        raise InvalidRecordError(str(error)) from error
    require(amendment.consent == consent, f'the amendment needs consent = "{consent}"')
