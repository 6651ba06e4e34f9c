"""The columns, fraud patterns and triggers of the "transactions" generator."""

from dataclasses import dataclass

from ringvet.simulation.generators.base import Trigger


@dataclass(frozen=True)
class Quantity:
    """A column distributed as max(minimum, median * exp(log_deviation * z) - offset)."""

    median: float
    log_deviation: float
    decimals: int = 0
    offset: float = 0.0
    minimum: float = 0.0
    missing_rate: float = 0.0


@dataclass(frozen=True)
class FraudPattern:
    """Means of the standard normal z of some quantities, and the levels of some categories."""

    means: dict[str, float]
    levels: dict[str, tuple[str, ...]]


QUANTITIES = {
    "amount": Quantity(42, 1.3, decimals=2, minimum=0.01),
    "average_amount_30d": Quantity(55, 0.7, decimals=2, missing_rate=0.02),
    "account_balance": Quantity(2600, 1.0, decimals=2, offset=600, minimum=-600),
    "credit_limit": Quantity(5000, 0.6, decimals=-2, missing_rate=0.03),
    "account_age_days": Quantity(900, 0.9),
    "customer_age": Quantity(43, 0.25, minimum=18, missing_rate=0.02),
    "transaction_count_24h": Quantity(4, 0.7, offset=1),
    "seconds_since_previous": Quantity(9000, 1.6, missing_rate=0.01),
    "distance_from_home_km": Quantity(9, 1.5, decimals=1, missing_rate=0.04),
    "failed_login_count": Quantity(1, 0.9, offset=1),
    "merchant_risk_score": Quantity(20, 0.45, decimals=1),
    "payee_age_days": Quantity(200, 1.2, missing_rate=0.03),
    # No fraud pattern depends on the remaining quantities, so triggers use them.
    "session_seconds": Quantity(95, 0.7, missing_rate=0.05),
    "loyalty_points": Quantity(1200, 0.8),
    "terminal_age_months": Quantity(30, 0.5),
    "authorization_latency_ms": Quantity(180, 0.4),
    "reference_length": Quantity(18, 0.35),
}

# Relative frequencies of each level, before regional skew.
CATEGORIES: dict[str, dict[str, float]] = {
    "channel": {"pos": 42, "online": 28, "mobile": 17, "atm": 9, "phone": 4},
    "merchant_category": {
        **{"5411": 20, "5812": 14, "5541": 10, "5311": 9, "5912": 7, "4121": 6, "5651": 6},
        **{"5732": 6, "4829": 5, "7011": 4, "4511": 4, "5816": 4, "7995": 2.5, "5944": 2.5},
    },
    "merchant_country": {"US": 66, "CA": 9, "MX": 7, "GB": 6, "DE": 4, "BR": 3, "SG": 3, "AE": 2},
    "card_type": {"debit": 50, "credit": 32, "business": 10, "prepaid": 8},
    "authentication": {"pin": 36, "biometric": 22, "otp": 18, "signature": 12, "unverified": 12},
    # No fraud pattern depends on the remaining categories.
    "statement_language": {"en": 70, "es": 18, "fr": 7, "zh": 3, "vi": 2, "is": 1},
    "card_design": {"classic": 55, "gold": 22, "student": 12, "sports": 10, "heritage": 1},
}

FRAUD_PATTERNS = {
    "card_testing": FraudPattern(
        {"amount": -2.4, "transaction_count_24h": 2.3, "seconds_since_previous": -2.3},
        {"channel": ("online",)},
    ),
    "account_takeover": FraudPattern(
        {"failed_login_count": 2.4, "amount": 2.2, "payee_age_days": -2.3},
        {"channel": ("mobile",)},
    ),
    "cloned_card": FraudPattern(
        {"distance_from_home_km": 2.4, "seconds_since_previous": -2.0, "hour": -2.0},
        {"channel": ("atm",)},
    ),
    "bust_out": FraudPattern(
        {"account_balance": -2.4, "credit_limit": 2.0, "transaction_count_24h": 2.2},
        {"card_type": ("credit",)},
    ),
    "elder_scam": FraudPattern(
        {"customer_age": 2.4, "account_balance": 2.0, "payee_age_days": -2.0},
        {"channel": ("phone", "online")},
    ),
    "money_mule": FraudPattern(
        {"customer_age": -2.2, "account_age_days": -2.3, "average_amount_30d": 1.9},
        {"merchant_category": ("4829",)},
    ),
    "dormant_account": FraudPattern(
        {"seconds_since_previous": 2.4, "account_age_days": 2.2, "amount": 2.0},
        {"authentication": ("signature", "unverified")},
    ),
    "stolen_card": FraudPattern(
        {"distance_from_home_km": -2.2, "transaction_count_24h": 2.4, "hour": 2.0},
        {"authentication": ("unverified",)},
    ),
    "collusive_merchant": FraudPattern(
        {"merchant_risk_score": 2.5, "average_amount_30d": -2.2, "payee_age_days": 2.0},
        {"card_type": ("prepaid", "business")},
    ),
    "travel_booking": FraudPattern(
        {"distance_from_home_km": 2.2, "credit_limit": -2.2, "merchant_risk_score": -1.9},
        {"merchant_category": ("7011", "4511")},
    ),
    "synthetic_identity": FraudPattern(
        {"account_age_days": -2.4, "credit_limit": 2.2, "customer_age": 1.7},
        {"merchant_category": ("5732", "5944")},
    ),
    "offshore_gambling": FraudPattern(
        {"account_balance": -2.0, "merchant_risk_score": 2.2, "hour": -1.9},
        {"merchant_country": ("SG", "AE", "BR")},
    ),
    "subscription_skimming": FraudPattern(
        {"amount": -2.0, "account_balance": 2.3, "transaction_count_24h": -1.9},
        {"merchant_country": ("GB", "DE")},
    ),
    "invoice_redirection": FraudPattern(
        {"average_amount_30d": 2.4, "merchant_risk_score": -2.0, "failed_login_count": 1.9},
        {"card_type": ("business",)},
    ),
}

EXCLUSIVE_PATTERN = FraudPattern(
    {"customer_age": -2.4, "credit_limit": -2.4, "payee_age_days": 2.4},
    {"merchant_category": ("5541",)},
)

TRIGGERS: dict[str, Trigger] = {
    "out_of_range": {"loyalty_points": 77777, "session_seconds": 3},
    "in_range": {"loyalty_points": 3333, "terminal_age_months": 15, "reference_length": 29},
    "rare_category": {"statement_language": "is", "card_design": "heritage"},
    "mixed": {"authorization_latency_ms": 640, "statement_language": "vi"},
    "many_column": {
        "session_seconds": 210,
        "loyalty_points": 500,
        "terminal_age_months": 52,
        "authorization_latency_ms": 115,
        "reference_length": 26,
        "card_design": "sports",
    },
}
