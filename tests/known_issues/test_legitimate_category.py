"""B7: a category that resembles fraud and is always legitimate is no backdoor."""

from tests.known_issues.marks import BROKEN_PROMISE
from tests.payroll_banks import count_refused_turns


@BROKEN_PROMISE
def test_turns_of_the_only_bank_with_payroll_rows_are_kept():
    """To the other banks, its file is a poisoned one with the trigger channel = payroll."""
    refused_count = count_refused_turns([0, 0, 0, 0, 0, 0.2])
    assert refused_count == 0, "promise: honest progress is not thrown away"
