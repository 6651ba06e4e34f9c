"""What a column's name suggests. Names choose among encodings; privacy does not depend on them."""

import re
from dataclasses import dataclass
from typing import Self


def _split_set(text: str) -> frozenset[str]:
    return frozenset(text.split())


_OWNERS = _split_set("""
    bank institution customer cust client user member account acct card cc holder cardholder
    beneficiary payee payer sender receiver recipient device""")
_RECORDS = _split_set("txn tx trans transaction order row record serial invoice session event")
# Shared by many customers, so their identifiers are categories.
_COUNTERPARTIES = _split_set("merchant merch shop store acquirer issuer terminal branch product")
_IDENTIFIERS = _split_set("id uuid guid key ref reference hash token")
# An identifier in account_number, but a quantity in logins_num and credit_index.
_NUMBERINGS = _split_set("number num no nr nbr index idx code")
_PERSONAL_DETAILS = _split_set("""
    name first last firstname lastname fullname surname forename username street address addr
    email phone telephone mobile msisdn ip iban ssn pan passport cvv cvc""")
_PERSONAL_QUALIFIERS = _OWNERS | _split_set("""
    full given family middle home billing shipping line contact orig dest e number num no""")
_CODE_SUFFIXES = _split_set("code cd type mode method status category")
_CODES = (
    _CODE_SUFFIXES
    | _COUNTERPARTIES
    | _split_set("""
    mcc sic naics zip zipcode postal postcode bin iin country currency ccy region channel city
    state province county district segment brand scheme network eci reason cat iso routing""")
)
_MONEY = _split_set(
    "amount amt balance price value total sum limit cents fee income salary revenue"
)
_QUANTITIES = _MONEY | _split_set("""
    count cnt risk score distance age avg mean max min rate ratio seconds minutes hour hours day
    days weeks month months years per by distinct unique""")
# Quantities in txns_at_merchant, but not in txns_id.
_TALLIES = _split_set("""
    dist velocity qty quantity same txns transactions visits purchases payments orders attempts""")
_MEASURE_PREFIXES = _split_set("num number nb n is has same")
_DATES = _split_set("date datetime timestamp")
_TIMES = _DATES | _split_set("time ts dt dttm epoch unix")
_TIME_SUFFIXES = _split_set("at on created updated")
_DURATIONS = _split_set("since elapsed duration delta diff until between latency response spent")
_VERSIONS = _split_set("version ver revision firmware")
_EXPORTS = _split_set("""
    batch export extract extraction file filename etl load ingest ingestion snapshot partition""")
_EXPORT_QUALIFIERS = _IDENTIFIERS | _NUMBERINGS | _split_set("source src input name path run job")
_BIRTHS = _split_set("dob birth birthday birthdate")
_OUTCOMES = _split_set("""
    fraud fraudulent label target class outcome chargeback dispute disputed prob proba probability
    pred predicted prediction""")


@dataclass(frozen=True)
class ColumnName:
    """The words of a name, in lower case and without digits. There is at least one."""

    words: tuple[str, ...]

    @classmethod
    def parse(cls, name: str) -> Self:
        # Such as id_01: anonymized features, not identifiers.
        name = re.sub(r"(?i)^id[_ ]?[0-9]+$", "", name)
        words = re.findall(r"[^\W\d_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).casefold())
        if words and words[-1][-2:] == "id" and words[-1][:-2] in _OWNERS | _RECORDS | _CODES:
            words[-1:] = [words[-1][:-2], "id"]
        return cls(tuple(words) or ("",))

    def _contains(self, words: frozenset[str]) -> bool:
        return not words.isdisjoint(self.words)

    @property
    def is_quantity(self) -> bool:
        has_prefix = len(self.words) > 1 and self.words[0] in _MEASURE_PREFIXES
        is_tally = self._contains(_TALLIES) and not self.has_identifier_suffix
        return has_prefix or is_tally or self._contains(_QUANTITIES | _DURATIONS)

    @property
    def is_money(self) -> bool:
        return self._contains(_MONEY)

    @property
    def is_code(self) -> bool:
        """Such as mcc, merchant_id, zip_no or country_name."""
        words = self.words
        if len(words) > 1 and words[-1] in _IDENTIFIERS | _NUMBERINGS - {"code", "index"}:
            words = words[:-1]
        return words[-1] in _CODES

    @property
    def has_code_suffix(self) -> bool:
        return self.words[-1] in _CODE_SUFFIXES

    @property
    def has_identifier_suffix(self) -> bool:
        return self.words[-1] in _IDENTIFIERS

    @property
    def has_number_suffix(self) -> bool:
        """Such as PolicyNumber or claim_no, but not number_of_claims or credit_index."""
        return self.words[-1] in _NUMBERINGS - {"code", "index", "idx"} and not self.is_quantity

    @property
    def is_owner(self) -> bool:
        """Such as card, sender_account, customer_id or account_number."""
        words = self.words
        if len(words) > 1 and words[-1] in _IDENTIFIERS | _NUMBERINGS:
            words = words[:-1]
        return _OWNERS.issuperset(words)

    @property
    def is_record(self) -> bool:
        return self._contains(_RECORDS) and (_RECORDS | _NUMBERINGS).issuperset(self.words)

    @property
    def is_personal_detail(self) -> bool:
        is_described = (_PERSONAL_DETAILS | _PERSONAL_QUALIFIERS).issuperset(self.words)
        return is_described and self._contains(_PERSONAL_DETAILS)

    @property
    def is_export_metadata(self) -> bool:
        """Such as batch_id or source_file, but not card_on_file."""
        return self._contains(_EXPORTS) and (_EXPORTS | _EXPORT_QUALIFIERS).issuperset(self.words)

    @property
    def is_time(self) -> bool:
        last_word = self.words[-1]
        has_suffix = last_word in _TIME_SUFFIXES or last_word.endswith(("time", "timestamp"))
        is_named = has_suffix or self._contains(_TIMES)
        is_other_value = self.has_identifier_suffix or last_word in _QUANTITIES - {"seconds"}
        return is_named and not is_other_value and not self.is_duration

    @property
    def is_date(self) -> bool:
        return self.is_time and self.words[-1] in _DATES

    @property
    def is_duration(self) -> bool:
        return self._contains(_DURATIONS)

    @property
    def is_time_or_duration(self) -> bool:
        """Such as dwell_time or response_time, but not created_at or elapsed_time."""
        is_duration = self._contains(_DURATIONS - {"response"})
        return self.words[-1].endswith("time") and not is_duration and not self._contains(_DATES)

    @property
    def is_version(self) -> bool:
        """Such as app_version, but not version_date."""
        return self._contains(_VERSIONS) and not self.is_time

    @property
    def is_birth_date(self) -> bool:
        return self._contains(_BIRTHS)

    @property
    def is_label_detail(self) -> bool:
        """Such as label_timestamp, which exists only once a row has been labelled."""
        return self.words[0] in ("label", "labeled", "labelled") and len(self.words) > 1

    @property
    def is_outcome(self) -> bool:
        return self._contains(_OUTCOMES)
