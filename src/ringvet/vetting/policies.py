"""Selects a policy by name."""

from ringvet.errors import RingvetError
from ringvet.settings import LearningSettings
from ringvet.vetting.policy import Policy
from ringvet.vetting.rank_policies import SafeSplitPolicy, ZorroPolicy
from ringvet.vetting.ringvet_policy import RingvetPolicy

POLICIES: dict[str, type[Policy]] = {
    "ringvet": RingvetPolicy,
    "none": Policy,
    "safesplit": SafeSplitPolicy,
    "zorro": ZorroPolicy,
}


def create_policy(settings: LearningSettings) -> Policy:
    """Return the policy that settings.policy names."""
    if settings.policy not in POLICIES:
        raise RingvetError(
            f'policy "{settings.policy}" does not exist. Choose one of: {", ".join(POLICIES)}.'
        )
    return POLICIES[settings.policy](settings)
