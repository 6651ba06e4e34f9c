"""Puts into the ledger the certificates that need no operator's command. See Identity.renews."""

from contextlib import suppress

from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.records import CertificateRenewed
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.log import RingLog
from ringvet.transport.credentials import Credentials


class RenewalRecorder:
    def __init__(self, log: RingLog, credentials: Credentials) -> None:
        self._log, self._credentials = log, credentials
        self._presented: dict[Identity, str] = {}

    def is_renewal(self, identity: Identity) -> bool:
        return self._log.length > 0 and self._log.state.is_renewal(identity)

    def add_certificate(self, identity: Identity, certificate: str) -> None:
        """Note the certificate of a caller. A replica's comes from the roster, with its issuer."""
        if identity.role is not Role.REPLICA and identity not in self._presented:
            self._presented[identity] = certificate
            self._log.changes.notify()

    async def wait_until_recorded(self, identity: Identity) -> None:
        """Call before accepting a signature of identity, which the ledger must verify."""
        await self._log.changes.wait_until(lambda: not self.is_renewal(identity))

    async def record_own_renewal(self, term: LeaderContext) -> None:
        """Call before any other append, which the ledger would verify with the old key."""
        if self.is_renewal(self._credentials.identity):
            await term.append(CertificateRenewed(certificate=self._credentials.certificate_pem))

    async def record_continuously(self, term: LeaderContext) -> None:
        while True:
            await self._log.changes.wait_until(self._list_renewals)
            with suppress(InvalidRecordError):  # An operator's command came first.
                await term.append(CertificateRenewed(certificate=self._list_renewals()[0]))

    def _list_renewals(self) -> list[str]:
        roster = self._credentials.roster
        replicas = {item: roster.certificates[name] for name, item in roster.identities.items()}
        certificates = replicas | self._presented
        return [pem for identity, pem in certificates.items() if self.is_renewal(identity)]
