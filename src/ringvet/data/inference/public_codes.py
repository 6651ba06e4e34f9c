"""The public vocabularies. Unless a column is shared, its levels come from one of these.

A column qualifies as a whole, so the surname Cash is not listed because "cash" is a payment term.
"""

import math
import re
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import cache

import iso18245
import pycountry

from ringvet.data.names import BOOLEAN_SPELLINGS, normalize_level

_MIN_MEMBER_SHARE = 0.9
_SHORT_CODE = re.compile(r"[a-z]|[a-z]?[0-9]{1,2}|-[0-9]")
# More than these may be initials, diagnoses or postal districts.
_MAX_SHORT_CODE_COUNT = 12
_SUBDIVISION_COUNTRIES = ("US", "CA", "AU")
_REGIONS = """
    na eu apac emea latam amer americas mea mena anz row uk africa asia europe oceania
    north south east west central northeast northwest southeast southwest midwest other
"""
_PAYMENT_TERMS = """
    pos atm online web mobile app phone branch teller ecom ecommerce moto internet store mail api
    card cash check cheque credit debit prepaid wallet ach wire sepa swift bank direct p2p
    payment purchase refund transfer withdrawal deposit fee reversal recurring bill transaction
    chip swipe contactless magstripe manual keyed nfc emv qr token present pin signature biometric
    otp password 3ds visa mastercard amex discover jcb unionpay maestro diners
    approved declined pending failed success settled domestic international foreign local
    checking savings current business personal desktop tablet ios android windows macos linux
    low medium high in out not no new other unknown
"""


@dataclass(frozen=True)
class PublicVocabulary:
    name: str
    contains: Callable[[str], bool]
    # Ben, Guy and Li are names, although BEN, GUY and LI are countries.
    allows_title_case: bool = True
    max_level_count: float = math.inf


def find_public_vocabulary(
    levels: Collection[str], is_title_case: bool = False
) -> PublicVocabulary | None:
    """Return a vocabulary that contains nearly all of levels, which are normalized."""
    for vocabulary in _list_vocabularies():
        is_eligible = 0 < len(levels) <= vocabulary.max_level_count
        is_eligible &= vocabulary.allows_title_case or not is_title_case
        if is_eligible and sum(map(vocabulary.contains, levels)) >= _MIN_MEMBER_SHARE * len(levels):
            return vocabulary
    return None


@cache
def is_merchant_category_code(level: str) -> bool:
    if not re.fullmatch("[0-9]{3,4}", level):
        return False
    try:
        iso18245.get_mcc(level.zfill(4))
    except iso18245.MCCNotFound:
        return False
    return True


@cache
def _list_vocabularies() -> list[PublicVocabulary]:
    terms = frozenset(_PAYMENT_TERMS.split())
    code_lists = {
        "ISO 3166 country codes": [item.alpha_2 for item in pycountry.countries] + ["UK"],
        "ISO 3166 three-letter country codes": [item.alpha_3 for item in pycountry.countries],
        "ISO 4217 currency codes": [item.alpha_3 for item in pycountry.currencies],
        "ISO 3166 state codes": [
            item.code.partition("-")[2]
            for item in pycountry.subdivisions
            if item.country_code in _SUBDIVISION_COUNTRIES
        ],
    }
    return [
        PublicVocabulary(
            "short codes",
            lambda level: bool(_SHORT_CODE.fullmatch(level)),
            max_level_count=_MAX_SHORT_CODE_COUNT,
        ),
        PublicVocabulary("truth values", BOOLEAN_SPELLINGS.__contains__),
        PublicVocabulary("region names", frozenset(_REGIONS.split()).__contains__),
        PublicVocabulary("payment terms", lambda level: set(re.split("[ _-]", level)) <= terms),
        *(
            PublicVocabulary(name, frozenset(map(normalize_level, codes)).__contains__, False)
            for name, codes in code_lists.items()
        ),
        PublicVocabulary("ISO 18245 merchant category codes", is_merchant_category_code),
    ]
