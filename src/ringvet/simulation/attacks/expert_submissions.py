"""The experts that the banks of an in-process ring submit, and their panels' decisions."""

import random
from collections.abc import Mapping

from ringvet.bank.experts.checks import check_expert
from ringvet.protocol.voting import Outcome, compute_panel_size, count_majority_vote
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.malicious_experts import ExpertContext, create_malicious_expert
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.simulation.attacks.trained_run import RunPlan


def is_accepted(plan: RunPlan, scenario: AttackScenario, author: str, data: bytes) -> bool:
    """Return the decision of a random panel, on which attackers pass each other's experts."""
    eligible = [
        name
        for name, dataset in plan.datasets.items()
        if name != author and dataset.legitimate_count
    ]
    size = compute_panel_size(plan.rules, len(eligible))
    panel = random.Random(f"{plan.seed} {author}").sample(eligible, size)
    votes: dict[str, bool] = {}
    while (outcome := count_majority_vote(panel, votes)) is Outcome.UNDECIDED:
        name = panel[len(votes)]
        votes[name] = {name, author} <= set(scenario.attacker_names) or check_expert(
            data, plan.settings, plan.datasets[name], plan.seed
        ) is None
    return outcome is Outcome.PASSED


def collect_experts(plan: RunPlan, cache: ExpertCache) -> dict[str, bytes]:
    """Return the accepted experts by author."""
    names = [name for name in plan.datasets if name not in plan.scenario.attacker_names]
    # In different orders, concurrent runs that share the cache divide the training among them.
    random.Random().shuffle(names)
    honest_experts = {
        name: data
        for name in names
        if (data := cache.train_expert(plan.datasets[name]))
        and is_accepted(plan, plan.scenario, name, data)
    }
    return substitute_malicious_experts(plan, plan.scenario, honest_experts, cache)


def substitute_malicious_experts(
    plan: RunPlan, scenario: AttackScenario, experts: Mapping[str, bytes], cache: ExpertCache
) -> dict[str, bytes]:
    """Return experts, by author, with the accepted ones of scenario in place of its attackers'."""
    honest = {name: experts[name] for name in sorted(experts.keys() - scenario.attacker_names)}
    accepted = dict(honest)
    for name in scenario.attacker_names:
        dataset = plan.datasets[name]
        context = ExpertContext(name, scenario, plan.settings, dataset, cache.train_expert, honest)
        if (data := create_malicious_expert(context)) and is_accepted(plan, scenario, name, data):
            accepted[name] = data
    return dict(sorted(accepted.items()))
