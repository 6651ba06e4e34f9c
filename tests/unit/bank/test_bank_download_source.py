from collections import Counter

import pytest

from ringvet.bank.download_source import choose_audit_source, choose_source
from tests.support.ring_driver import RingDriver


@pytest.mark.parametrize("replica_count", [1, 3, 5])
@pytest.mark.parametrize("turn_count", [0, 3])
def test_no_replica_sends_more_copies_of_a_delta_than_necessary(replica_count, turn_count):
    replicas, driver = [f"replica-{index}" for index in range(replica_count)], RingDriver(30)
    driver.accept_attempts(turn_count)
    committee, leader = driver.open_vote().committee, replicas[-1]

    counts = Counter(choose_source(replicas, leader, bank, driver.state) for bank in committee)
    counts[leader] += replica_count - 1

    assert max(counts.values()) == {1: 7, 3: 3, 5: 5}[replica_count]


def test_panel_is_spread_evenly():
    driver = RingDriver(60)
    attempt = driver.open_vote()
    driver.append(driver.build_verifier_selection(panel=True))
    banks = set(attempt.panel) - set(attempt.committee)

    counts = Counter(choose_source(["a", "b", "c"], "b", bank, driver.state) for bank in banks)

    assert len(counts) == 3 and max(counts.values()) - min(counts.values()) <= 1


def test_bank_keeps_its_source_from_standby_to_its_turn():
    driver, sources = RingDriver(30), set()
    bank = driver.state.slots[8].bank
    for _ in range(9):
        sources.add(choose_source(["a", "b", "c"], "b", bank, driver.state))
        driver.open_vote()
        sources.add(choose_source(["a", "b", "c"], "b", bank, driver.state))
        driver.append(driver.build_acceptance())

    assert len(sources) == 1


@pytest.mark.parametrize(("replicas", "expected"), [(["a", "b", "c"], {"a", "c"}), (["b"], {"b"})])
def test_audits_use_the_followers_if_there_are_any(replicas, expected):
    assert {choose_audit_source(replicas, "b", f"bank-{index}") for index in range(20)} == expected
