"""A bank's side of amendments: it adopts the ring's settings, and gives its consent."""

import asyncio
from contextlib import suppress

import structlog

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
    store_adopted_settings,
)
from ringvet.consortium.config import BankConfig
from ringvet.consortium.settings import validate_local_turn_size
from ringvet.errors import RingvetError
from ringvet.protocol.amendments.documents import Consent, ConsentGiven
from ringvet.protocol.document import compute_digest
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.storage.files import create_directory
from ringvet.storage.locks import create_file_lock
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 2.0


def digest_settings(state: RingState) -> str:
    return compute_digest(state.settings.encode())


def adopt_settings(
    adopted: AdoptedSettings, state: RingState, consent: Consent | None = None
) -> AdoptedSettings:
    """Return what follows from adopted, the ring's settings and the bank's own consent."""
    amendment_id, terms = adopted.amendment_id, adopted.terms
    if consent and consent.amendment_id > amendment_id:
        amendment_id, terms = consent.amendment_id, consent.terms
    if not terms and adopted.ring_digest == digest_settings(state):
        return adopted
    ring = LearningSettings.model_validate_json(state.settings)
    settings = constrain_settings(adopted.settings, ring, terms)
    # A term is used once. Otherwise the ring could return to an earlier value without asking.
    is_pending = state.amendments.pending and state.amendments.latest_id == amendment_id
    open_terms = terms.items() - list_terms(settings).items() if is_pending else ()
    return AdoptedSettings(
        ring_digest=digest_settings(state),
        settings=settings,
        amendment_id=amendment_id,
        terms=dict(sorted(open_terms)),
    )


async def fetch_own_consent(client: RingClient, state: RingState) -> Consent | None:
    """Return the bank's newest consent in the ledger, which a lost or old disk does not have.

    Only the present key counts, since the operator could certify another in the bank's name.
    """
    identity = client.credentials.identity
    index = state.amendments.consent_indexes.get(identity.name)
    for entry in await client.read_entries(index, limit=1) if index else ():
        if isinstance(entry.record, ConsentGiven):
            consent = entry.record.consent
            if consent.run_id == state.run_id and consent.is_signed_by(identity.public_key):
                return consent
    return None


async def fetch_bank_settings(
    config: BankConfig, client: RingClient, state: RingState
) -> AdoptedSettings:
    """Return the bank's settings under state, without storing them."""
    consent = await fetch_own_consent(client, state)
    return adopt_settings(load_adopted_settings(config), state, consent)


def store_settings(
    config: BankConfig, state: RingState, consent: Consent | None, is_confirmed: bool = False
) -> AdoptedSettings:
    """Adopt the settings of state on the disk. With is_confirmed, accept all that are in force."""
    path = get_adopted_path(config)
    create_directory(path.parent, 0o700)
    with create_file_lock(path.with_suffix(".lock")):
        adopted = stored = load_adopted_settings(config)
        if is_confirmed:
            terms = list_terms(LearningSettings.model_validate_json(state.settings))
            update = {"terms": terms, "amendment_id": 0}  # A forced recovery reuses ids.
            adopted = adopt_settings(stored.model_copy(update=update), state)
        if (adopted := adopt_settings(adopted, state, consent)) != stored:
            store_adopted_settings(config, adopted)
    return adopted


def get_proposed_settings(state: RingState) -> LearningSettings:
    if pending := state.amendments.pending:
        return parse_amended_charter(state, pending)[1]
    return LearningSettings.model_validate_json(state.settings)


def describe_awaited_consent(adopted: AdoptedSettings, state: RingState) -> list[str]:
    """Return one line for each change that give_consent would accept. No replica words them."""
    in_force = LearningSettings.model_validate_json(state.settings)
    proposed = get_proposed_settings(state)
    own = constrain_settings(adopted.settings, in_force, list_terms(in_force))
    own = constrain_settings(own, proposed, adopted.terms)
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
        await asyncio.to_thread(store_settings, config, state, None, is_confirmed=True)
        return
    proposed = get_proposed_settings(state)
    if proposed.turn_kind == "local" != load_bank_settings(config).turn_kind:
        validate_local_turn_size(proposed.training)
    consent = Consent.create(
        client.credentials, state.run_id, amendment_id=amendment_id, terms=list_terms(proposed)
    )
    # In this order, the ring never enacts a kind of turn that this bank would decline.
    await asyncio.to_thread(store_settings, config, state, consent, is_confirmed=True)
    await client.submit_consent(consent)


class SettingsFollower:
    """Tells a running bank when its settings may have changed, and adopts the new ones."""

    def __init__(self, config: BankConfig, client: RingClient, view: RingView) -> None:
        self._config, self._client, self._view = config, client, view
        self.adopted = load_adopted_settings(config)
        self._handled_report_count = 0

    def is_current(self, state: RingState) -> bool:
        """Return whether state has the adopted settings. If not, wait_for_change returns."""
        self._view.observe_settings(digest := digest_settings(state))
        return digest == self.adopted.ring_digest

    async def wait_for_change(self) -> None:
        view, path = self._view, get_adopted_path(self._config)
        loop, modification_time = asyncio.get_running_loop(), 0
        poll_time = loop.time() + POLL_INTERVAL_SECONDS
        # A report of a deposed leader may be out of date, so each causes only one adoption.
        while (
            view.settings_report_count == self._handled_report_count
            or view.settings_digest == self.adopted.ring_digest
        ):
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

    async def adopt_changes(self) -> None:
        while True:
            self._handled_report_count = self._view.settings_report_count
            try:
                state = await self._client.get_state()
                consent = await fetch_own_consent(self._client, state)
                break
            except RingvetError as error:
                logger.warning("settings_not_fetched", error=str(error))
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        try:
            self.adopted = await asyncio.to_thread(store_settings, self._config, state, consent)
        except (RingvetError, OSError) as error:  # A full disk must not keep the old settings.
            logger.error("settings_not_stored", error=str(error))
            self.adopted = adopt_settings(self.adopted, state, consent)
        ring = LearningSettings.model_validate_json(state.settings)
        logger.info("settings_adopted", amendment_id=state.amendments.enacted_id)
        for change in describe_differences(self.adopted.settings, ring):
            logger.warning("consent_missing", change=change, detail="see `ringvet bank consent`")
