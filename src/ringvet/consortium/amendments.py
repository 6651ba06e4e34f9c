"""Plans, checks, describes and submits an operator's amendment of the charter."""

import asyncio
import json
import time
from collections.abc import Mapping
from difflib import get_close_matches
from typing import Any

from pydantic import ValidationError

from ringvet.consortium.amendable_keys import KEY_RULES, list_values
from ringvet.consortium.amendable_ranges import (
    KEY_RANGES,
    MIN_MICRO_BATCH_ROW_COUNT,
    find_range_fault,
)
from ringvet.consortium.config import ClientConfig, describe_validation_error
from ringvet.consortium.connection import call_ring, fetch_state, submit_command
from ringvet.consortium.settings import validate_settings, validate_vote_size
from ringvet.data.schema import Schema
from ringvet.data.schema_growth import describe_added_column, grow_schema
from ringvet.errors import RingvetError
from ringvet.model.end_layers import EndLayers
from ringvet.protocol.amendments.documents import AmendCharter, ConsentScope
from ringvet.protocol.amendments.rules import compute_amended_charter, list_awaited_banks
from ringvet.protocol.identity import Role
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import MAX_STATEMENT_BYTES
from ringvet.settings import LearningSettings
from ringvet.transport.client import RingClient

MAX_AMENDMENT_BYTES = MAX_STATEMENT_BYTES - 2048
"""The command adds a header and a signature."""
POLL_INTERVAL_SECONDS = 0.25


class AmendmentError(RingvetError):
    """An amendment is not permitted, or would leave the ring unable to work."""


def plan_amendment(
    state: RingState, schema: Schema | None = None, values: Mapping[str, Any] | None = None
) -> AmendCharter:
    """Return the amendment that gives the ring schema and values. It is empty if it has them."""
    settings = LearningSettings.model_validate_json(state.settings)
    current, columns = list_values(settings, state.rules), settings.data_schema.columns
    changes = {key: item for key, item in (values or {}).items() if current.get(key, ...) != item}
    added = grow_schema(settings.data_schema, schema).columns[len(columns) :] if schema else ()
    amendment = AmendCharter(
        previous_id=state.amendments.latest_id,
        enacted_id=state.amendments.enacted_id,
        changes=tuple((key, json.dumps(changes[key], default=str)) for key in sorted(changes)),
        columns=tuple(column.model_dump_json() for column in added),
    )
    return amendment.model_copy(update={"consent": check_amendment(state, amendment)})


def parse_amended_charter(
    state: RingState, amendment: AmendCharter
) -> tuple[RingRules, LearningSettings]:
    try:
        rules, text = compute_amended_charter(state, amendment)
        return rules, LearningSettings.model_validate_json(text)
    except ValidationError as error:
        raise AmendmentError(f"invalid value: {describe_validation_error(error)}") from error
    except ValueError as error:
        raise AmendmentError(str(error)) from error


def check_amendment(state: RingState, amendment: AmendCharter) -> ConsentScope:
    """Return the consent that amendment needs, or raise a RingvetError with why it is refused."""
    if not (amendment.changes or amendment.columns):
        return "none"
    if (byte_count := len(amendment.to_bytes())) > MAX_AMENDMENT_BYTES:
        raise AmendmentError(
            f"the amendment has {byte_count:,} bytes, and the limit is {MAX_AMENDMENT_BYTES:,}. "
            "Divide it into several."
        )
    for key, _ in amendment.changes:
        if key not in KEY_RULES:
            hints = [f" Did you mean {item}?" for item in get_close_matches(key, KEY_RULES, 1)]
            raise AmendmentError(f"{key} is not a setting.{''.join(hints)}")
        if reason := KEY_RULES[key].fixed_reason:
            raise AmendmentError(f"{key} cannot be amended: {reason}.")
    old = LearningSettings.model_validate_json(state.settings)
    rules, new = parse_amended_charter(state, amendment)
    _validate_ranges(list_values(old, state.rules), list_values(new, rules))
    validate_settings(new, rules)
    validate_vote_size(rules, len(state.list_members(Role.BANK)))
    if amendment.columns:
        grow_schema(
            old.data_schema, new.data_schema
        )  # Refuses a level that exists, or excess size.
        added = new.data_schema.columns[len(old.data_schema.columns) :]
        if any(column.is_withheld or not column.is_added for column in added):
            raise AmendmentError("each added column needs is_added, and none may be withheld")
        EndLayers(new.model, new.data_schema.level_counts, seed=b"")  # Refuses a custom head.
    keys = list_revealing_keys(old, new)
    if any(KEY_RULES[key].is_common for key in keys):
        return "all"
    return "each" if keys or amendment.columns else "none"


def _validate_ranges(old_values: Mapping[str, Any], new_values: Mapping[str, Any]) -> None:
    for key in KEY_RANGES:
        if fault := find_range_fault(key, old_values[key], new_values[key]):
            raise AmendmentError(fault)
    old_row_count, row_count = (
        values["training.batch_row_count"] // values["training.micro_batch_count"]
        for values in (old_values, new_values)
    )
    if row_count < min(old_row_count, MIN_MICRO_BATCH_ROW_COUNT):
        raise AmendmentError(
            f"training.batch_row_count / training.micro_batch_count = {row_count} must be at "
            f"least {MIN_MICRO_BATCH_ROW_COUNT}"
        )


def list_revealing_keys(old: LearningSettings, new: LearningSettings) -> list[str]:
    values = list_values(old)
    return [
        key
        for key, value in list_values(new).items()
        if KEY_RULES[key].is_revealing(values[key], value)
    ]


def describe_amendment(state: RingState, amendment: AmendCharter) -> list[str]:
    """Return one line for each change."""
    old = LearningSettings.model_validate_json(state.settings)
    rules, new = parse_amended_charter(state, amendment)
    old_values, revealing_keys = list_values(old, state.rules), list_revealing_keys(old, new)
    lines = [
        f"{key}: {old_values[key]} -> {value}" + " (needs consent)" * (key in revealing_keys)
        for key, value in list_values(new, rules).items()
        if value != old_values[key]
    ]
    added = new.data_schema.columns[len(old.data_schema.columns) :]
    return lines + [f"{describe_added_column(column)} (needs consent)" for column in added]


def is_pending(state: RingState, amendment: AmendCharter) -> bool:
    pending = state.amendments.pending
    return pending is not None and amendment == pending.model_copy(
        update={"previous_id": amendment.previous_id}
    )


def amend_charter(
    config: ClientConfig,
    schema: Schema | None = None,
    values: Mapping[str, Any] | None = None,
    wait_seconds: float = 60.0,
) -> RingState:
    """Plan and submit an amendment, unless the ring has it. See submit_amendment."""
    state = fetch_state(config)
    return submit_amendment(config, state, plan_amendment(state, schema, values), wait_seconds)


def require_no_other_amendment(state: RingState, amendment: AmendCharter) -> None:
    if state.amendments.pending and not is_pending(state, amendment):
        raise AmendmentError(
            f"amendment {state.amendments.latest_id} is pending, which `ringvet consortium "
            "settings` shows. Wait for it, or pass --replace or --withdraw."
        )


def submit_amendment(
    config: ClientConfig,
    state: RingState,
    amendment: AmendCharter,
    wait_seconds: float,
    may_replace: bool = False,
) -> RingState:
    """Return the state once amendment is in force or awaits consent, or after wait_seconds."""
    is_empty = not (amendment.changes or amendment.columns)
    if not (may_replace or is_empty):
        require_no_other_amendment(state, amendment)
    is_due = bool(may_replace and state.amendments.pending) if is_empty else True
    if is_due and not is_pending(state, amendment):
        submit_command(config, amendment)

    async def wait_for_enactment(client: RingClient) -> RingState:
        deadline = time.monotonic() + wait_seconds
        while is_pending(state := await client.get_state(), amendment):
            if list_awaited_banks(state) or time.monotonic() >= deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return state

    return call_ring(config, wait_for_enactment)
