"""The command, the records and the state of amendments. See docs/configuration.md."""

from typing import Annotated, Literal

from pydantic import Field, NonNegativeInt, PositiveInt, StringConstraints

from ringvet.protocol.document import Document, Items
from ringvet.protocol.statements import Name, Statement

ConsentScope = Literal["none", "each", "all"]
"""With "each", a bank keeps its own values until it consents. With "all", the ring does."""


class AmendCharter(Document):
    """Replace the pending amendment. Without changes and columns, withdraw it."""

    type: Literal["amend_charter"] = "amend_charter"
    previous_id: NonNegativeInt
    """The Amendments.latest_id that the operator saw, so that it overwrites no concurrent one."""
    enacted_id: NonNegativeInt = 0
    """Likewise. The changes are relative to that amendment's settings."""
    changes: Items[tuple[Name, str]] = ()
    """Dotted keys, such as rules.committee_size or training.damping, with their values as JSON."""
    columns: Items[str] = ()
    """Columns to append to the schema, as JSON."""
    consent: ConsentScope = "none"


class Consent(Statement):
    """A bank accepts the settings in force and those of the pending amendment."""

    amendment_id: PositiveInt
    terms: dict[Name, Annotated[str, StringConstraints(max_length=256)]]
    """The accepted values, which only the bank itself interprets."""


class ConsentGiven(Document):
    type: Literal["consent_given"] = "consent_given"
    consent: Consent


class AmendmentEnacted(Document):
    """The pending amendment applies from the next entry on. No attempt is open."""

    type: Literal["amendment_enacted"] = "amendment_enacted"
    amendment_id: PositiveInt


class Amendments(Document):
    """An amendment's id is the ledger index of its command."""

    latest_id: int = 0
    """Of the newest command, whether it is pending, enacted or a withdrawal."""
    pending: AmendCharter | None = None
    enacted_id: int = 0
    revealing_id: int = 0
    """Of the newest enacted amendment that needs consent."""
    consent_indexes: dict[str, int] = Field(default_factory=dict)
    """By bank, the ledger index of its newest consent. It covers every earlier amendment."""

    def has_consented(self, bank: str, amendment_id: int) -> bool:
        return self.consent_indexes.get(bank, 0) >= amendment_id
