"""A bank's side of amendments: it adopts the ring's settings, and gives its consent."""

import asyncio
import time
from contextlib import suppress

import structlog

from ringvet.bank.consent import (
    ConsentHistory,
    adopt_settings,
    digest_settings,
    fetch_history,
    get_settled_consent_index,
    list_consent_terms,
)
from ringvet.bank.view import RingView
from ringvet.consortium.amendments import parse_amended_charter
from ringvet.consortium.bank_settings import (
    AdoptedSettings,
    constrain_settings,
    describe_differences,
    get_adopted_path,
    list_terms,
    load_adopted_settings,
    load_bank_settings,
    lock_adopted_settings,
    store_adopted_settings,
)
from ringvet.consortium.config import BankConfig
from ringvet.consortium.settings import validate_local_turn_size
from ringvet.errors import RingvetError
from ringvet.protocol.amendments.documents import Consent
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 2.0


def is_outdated(adopted: AdoptedSettings, state: RingState) -> bool:
    """The ring can also have left the adopted settings, and returned with a need for consent."""
    has_returned = adopted.enacted_id is not None and (
        adopted.enacted_id < state.amendments.revealing_id
    )
    return has_returned or adopted.ring_digest != digest_settings(state)


async def fetch_bank_settings(
    config: BankConfig, client: RingClient, state: RingState
) -> AdoptedSettings:
    """Return the bank's settings under state, without storing them. No row is sent with these."""
    adopted = load_adopted_settings(config)
    if adopted.enacted_id is None and not is_outdated(adopted, state):
        return adopted
    try:
        history = await fetch_history(client, state, adopted)
    except RingvetError:  # Scoring and a new consent must not depend on archived entries.
        history = ConsentHistory(adopted.consent_index, adopted.consent_unix_seconds)
    return adopt_settings(adopted, state, history)


def replace_settings(config: BankConfig, expected: AdoptedSettings, new: AdoptedSettings) -> bool:
    """Store new, unless another process has replaced expected. Return whether it is stored."""
    with lock_adopted_settings(config):
        if (is_unchanged := load_adopted_settings(config) == expected) and new != expected:
            store_adopted_settings(config, new)
    return is_unchanged


def advance_position(config: BankConfig, state: RingState) -> None:
    """Record amendments that changed only the rules, whose entries may be archived later."""
    with lock_adopted_settings(config):
        stored, enacted_id = load_adopted_settings(config), state.amendments.enacted_id
        is_behind = stored.enacted_id is not None and stored.enacted_id < enacted_id
        if is_behind and not is_outdated(stored, state):
            history = ConsentHistory(stored.consent_index, stored.consent_unix_seconds)
            store_adopted_settings(config, adopt_settings(stored, state, history))


def accept_settings(config: BankConfig, state: RingState) -> AdoptedSettings:
    """Accept, on the disk, all that is in force. It supersedes the bank's earlier consents."""
    terms = list_terms(LearningSettings.model_validate_json(state.settings))
    index = get_settled_consent_index(state, config.load_credentials().identity.name)
    with lock_adopted_settings(config):
        history = ConsentHistory(index, time.time(), terms)
        adopted = adopt_settings(load_adopted_settings(config), state, history)
        store_adopted_settings(config, adopted)
    return adopted


def get_proposed_settings(state: RingState) -> LearningSettings:
    if pending := state.amendments.pending:
        return parse_amended_charter(state, pending)[1]
    return LearningSettings.model_validate_json(state.settings)


def describe_awaited_consent(adopted: AdoptedSettings, state: RingState, bank: str) -> list[str]:
    """Return one line for each change that give_consent would accept. No replica words them."""
    in_force = LearningSettings.model_validate_json(state.settings)
    proposed = get_proposed_settings(state)
    own = constrain_settings(adopted.settings, in_force, list_terms(in_force))
    is_accepted = state.amendments.has_consented(bank, state.amendments.latest_id)
    own = constrain_settings(own, proposed, list_terms(proposed) if is_accepted else {})
    lines = [f"{line} (pending)" for line in describe_differences(own, proposed)]
    return describe_differences(adopted.settings, in_force) + lines


def exposes_added_columns(adopted: AdoptedSettings, state: RingState) -> bool:
    """Return whether give_consent would send an added column in split turns for the first time."""
    in_force = LearningSettings.model_validate_json(state.settings)
    exposed_terms, accepted_terms = (
        {term for term in list_terms(settings).items() if term[0].startswith("column.")}
        for settings in (adopted.settings, get_proposed_settings(state))
    )
    is_split = "split" in (in_force.turn_kind, get_proposed_settings(state).turn_kind)
    is_new = accepted_terms - exposed_terms or adopted.settings.turn_kind != "split"
    return bool(is_split and accepted_terms and is_new)


async def give_consent(
    config: BankConfig, client: RingClient, state: RingState | None = None
) -> None:
    """Accept the settings of state and of its pending amendment, on the disk and in the ledger."""
    state = state or await client.get_state()
    if not (amendment_id := state.amendments.latest_id):
        # A forced recovery can undo every amendment, and so return to the charter's settings.
        await asyncio.to_thread(accept_settings, config, state)
        return
    proposed = get_proposed_settings(state)
    if proposed.turn_kind == "local" != load_bank_settings(config).turn_kind:
        validate_local_turn_size(proposed.training)
    terms = list_consent_terms(LearningSettings.model_validate_json(state.settings), proposed)
    consent = Consent.create(
        client.credentials, state.run_id, amendment_id=amendment_id, terms=terms
    )
    adopted = await asyncio.to_thread(accept_settings, config, state)
    await client.submit_consent(consent)
    with suppress(RingvetError, OSError):  # Otherwise the bank's next start reads the consent.
        state = await client.get_state()
        new = adopt_settings(adopted, state, await fetch_history(client, state, adopted))
        await asyncio.to_thread(replace_settings, config, adopted, new)


class SettingsFollower:
    """Tells a running bank when its settings may have changed, and adopts the new ones."""

    def __init__(self, config: BankConfig, client: RingClient, view: RingView) -> None:
        self._config, self._client, self._view = config, client, view
        self.adopted = load_adopted_settings(config)
        self._handled_report_count = self._observed_enacted_id = 0
        self._handled_position, self._is_adoption_due = (0, 0), False
        self._outdated_file: AdoptedSettings | None = None
        """The stored settings, if a failed write has left them behind adopted."""

    def is_current(self, state: RingState) -> bool:
        """Return whether state has the adopted settings. If not, wait_for_change returns."""
        self._observe_position(state)
        self._view.observe_settings(digest_settings(state))
        return not (self._is_adoption_due or is_outdated(self.adopted, state))

    def _get_position(self, state: RingState) -> tuple[int, int]:
        name = self._client.credentials.identity.name
        return state.amendments.revealing_id, get_settled_consent_index(state, name)

    def _observe_position(self, state: RingState) -> None:
        """An old disk lacks amendments and consents, even if the ring's settings are the same."""
        adopted, position = self.adopted, self._get_position(state)
        if adopted.enacted_id is None or position == self._handled_position:
            return
        # A running bank gets its later consents from `ringvet bank consent`, through the file.
        lacks_consent = not any(self._handled_position) and position[1] not in (
            0,
            adopted.consent_index,
        )
        self._is_adoption_due |= lacks_consent or position[0] > adopted.enacted_id
        self._handled_position = position

    async def wait_for_change(self) -> None:
        view, path = self._view, get_adopted_path(self._config)
        loop, modification_time = asyncio.get_running_loop(), 0
        poll_time = loop.time() + POLL_INTERVAL_SECONDS
        # A report of a deposed leader may be out of date, so each causes only one adoption.
        while (
            view.settings_report_count == self._handled_report_count
            or view.settings_digest == self.adopted.ring_digest
        ):
            if view.state and view.state.amendments.revealing_id > self._handled_position[0]:
                self._observe_position(view.state)
            if self._is_adoption_due:
                return
            if view.state and view.state.amendments.enacted_id != self._observed_enacted_id:
                self._observed_enacted_id = view.state.amendments.enacted_id
                # The view's state changes on the event loop.
                state = view.state.model_copy()
                with suppress(RingvetError, OSError):
                    await asyncio.to_thread(advance_position, self._config, state)
                continue
            await view.changes.wait(POLL_INTERVAL_SECONDS)
            if loop.time() < poll_time or self._is_training():
                continue
            poll_time = loop.time() + POLL_INTERVAL_SECONDS
            with suppress(RingvetError, OSError):  # `ringvet bank consent` replaces the file.
                is_modified = modification_time != (modification_time := path.stat().st_mtime_ns)
                if is_modified and load_bank_settings(self._config) != self.adopted.settings:
                    return

    def _is_training(self) -> bool:
        attempt = self._view.state.attempt if self._view.leader and self._view.state else None
        return bool(attempt and attempt.opening.bank == self._client.credentials.identity.name)

    async def _try_adoption(self) -> RingState | None:
        state = await self._client.get_state()
        stored = self.adopted
        with suppress(OSError):
            stored = await asyncio.to_thread(load_adopted_settings, self._config)
        adopted = self.adopted if stored == self._outdated_file else stored
        try:
            adopted = adopt_settings(
                adopted, state, await fetch_history(self._client, state, adopted)
            )
        except RingvetError:
            if is_outdated(adopted, state):
                raise
        try:
            if not await asyncio.to_thread(replace_settings, self._config, stored, adopted):
                return None
            self._outdated_file = None
        except (RingvetError, OSError) as error:  # A full disk must not keep the old settings.
            logger.error("settings_not_stored", error=str(error))
            self._outdated_file = stored
        self.adopted = adopted
        return state

    async def adopt_changes(self) -> None:
        state = None
        while state is None:
            self._handled_report_count = self._view.settings_report_count
            try:
                state = await self._try_adoption()
            except RingvetError as error:
                advice = "if old entries are lost, run `ringvet bank consent`"
                logger.warning("settings_not_fetched", error=str(error), detail=advice)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._is_adoption_due = False
        ring = LearningSettings.model_validate_json(state.settings)
        logger.info("settings_adopted", amendment_id=state.amendments.enacted_id)
        for change in describe_differences(self.adopted.settings, ring):
            logger.warning("consent_missing", change=change, detail="see `ringvet bank consent`")
