from collections import Counter

import pytest

from ringvet.bank.download_source import choose_source


@pytest.mark.parametrize("replica_count", [1, 2, 3, 5])
@pytest.mark.parametrize("seat_count", [7, 26])
def test_busiest_replica_sends_the_fewest_possible_copies(replica_count, seat_count):
    replicas = [f"replica-{index}" for index in range(replica_count)]
    seats, leader = [f"bank-{index}" for index in range(seat_count)], replicas[-1]

    copy_counts = Counter(choose_source(replicas, leader, bank, seats) for bank in seats)
    copy_counts[leader] += replica_count - 1

    even_share = -(-copy_counts.total() // replica_count)
    assert max(copy_counts.values()) == max(even_share, replica_count)
    assert choose_source(replicas, leader, seats[0], seats) == leader


def test_banks_without_a_seat_use_every_follower():
    sources = {choose_source(["a", "b", "c"], "b", f"bank-{index}") for index in range(20)}

    assert sources == {"a", "c"}
