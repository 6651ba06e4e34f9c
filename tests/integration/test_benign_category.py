"""B7: a ring keeps the turns of banks with a legitimate category that resembles fraud."""

import pytest

from tests.payroll_banks import count_refused_turns


@pytest.mark.parametrize("payroll_bank_count", [2, 4])
def test_turns_of_banks_with_payroll_rows_are_kept(payroll_bank_count):
    payroll_shares = [0] * (6 - payroll_bank_count) + [0.05] * payroll_bank_count

    assert count_refused_turns(payroll_shares) == 0
