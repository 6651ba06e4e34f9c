"""Which certificates need renewing, by this machine's clock."""

from datetime import UTC, datetime, timedelta

from ringvet.protocol.identity import Identity
from ringvet.protocol.state import RingState
from ringvet.transport.credentials import Credentials

EXPIRY_WARNING_PERIOD = timedelta(days=30)
RENEWAL_ADVICE = "Renew with `ringvet enrol request`, `member rotate` and `enrol install`."


def get_expiry(identity: Identity) -> datetime:
    return datetime.fromtimestamp(identity.expiry_unix_seconds, UTC)


def has_expired(identity: Identity) -> bool:
    return get_expiry(identity) <= datetime.now(UTC)


def list_expired_names(credentials: Credentials) -> list[str]:
    """Return which of the caller and the replicas have an expired certificate."""
    identities = (credentials.identity, *credentials.roster.list_current_identities())
    return list(dict.fromkeys(item.name for item in identities if has_expired(item)))


def find_expiring_certificates(
    state: RingState | None, credentials: Credentials
) -> dict[str, datetime]:
    """Return the expiry of each certificate that is in the warning period, earliest first.

    Without state, only the caller's own certificate and those of the replicas are known.
    """
    members = state.members.values() if state else ()
    identities = [member.identity for member in members if member.status != "removed"]
    identities += [*credentials.roster.list_current_identities(), credentials.identity]
    expiries = {identity.name: get_expiry(identity) for identity in identities}
    limit = datetime.now(UTC) + EXPIRY_WARNING_PERIOD
    return {name: at for name, at in sorted(expiries.items(), key=lambda x: x[1]) if at < limit}
