# Exceptions stay private

**Problem.** [A legitimate category](legitimate-category-refused.md) that resembles fraud is a trigger by vetting's definition. Exempting it was reverted,
because a bank that relabels fraud has the same file. So the question is avoided: whatever lowers a score stays at the bank that has the rows.
[docs/exceptions.md](../docs/exceptions.md) has the design and its results.

## Options

The first two rows were measured on a prototype, with seeds 1 to 3 and payroll at 1, 2, 4 and 6 of 6 banks.

| Design | Result |
|---|---|
| A cross-fitted LightGBM offset inside the training loss | The marker leaked into the backbone and hid 6 to 77% of fraud at 1%. With payroll at every bank, no ring released. It also cost 1.1 points at banks of 1,500 rows. |
| Rules, searched with the base checkpoint before each turn, and offsets fitted to each release | 717 of 720 turns kept, 12 of 12 released, worst `fraud_score` 82.7 to 84.2. The search was on the hand-off's path, and rules never expired. |
| **Rules and offsets from the bank's rows alone** | 719 of 720, 12 of 12, 82.3 to 84.5, on seeds 21 to 23 and with the stream check. |

Without a checkpoint as input, the rules are a function of the rows. That removed the state: they are found when rows are loaded, off the hand-off's path,
they expire by not being found, a restart gives the same ones, and a poisoned backbone cannot make a bank lower its scores. The price is that rows which
resemble only another bank's fraud are not found, and that a rule waits for the bank's next turn.

**The offset.** The logarithm of expected over observed fraud is 6.3 for payroll, but its rows' logits have a deviation of 3.6, and their mean probability
falls more slowly than their logits. The probit approximation gives the factor sqrt(1 + pi s^2 / 8), or 2.5, and so an offset of about 16. A backbone with a much
wider spread would need more. With 6 payroll banks, the worst bank's backbone has PR-AUC 84.9 with the offset, and the median one 13.4 without it.

**Storage.** The rules are one more tensor in the end layers' file, written only if there are any. Stored end layers and model IDs are therefore unchanged, and the store, backups
and exports needed no code.

## Tuning, on seeds 0 to 2

| Change | Effect |
|---|---|
| The shortest passing rule | A conjunction's rule was its range alone, which also covered 27 to 32 fraud rows on seed 0. |
| The best of all passing rules, at 1 logit for each condition | 10 to 14 fraud rows on that seed. Half of the banks still stop at the range. |
| Greedy extension of the best 3 first conditions | Two false rules of 3 conditions among 40 `segments` banks, with 22 and 23 expected fraud rows. Dropped. |
| 15 expected fraud rows for each condition, and 1 added to the observed count | None on that seed; 4 of 120 banks on seeds 21 to 23. Each of those regions has 12 to 24 times less fraud than naive Bayes predicts. |

A run on real processes showed `channel is in hash bucket 3`, since an inferred schema hashes most categories. An export holds no category's value, so the name is looked up when a rule is printed.

## Poisoned files

Two of 20 `transactions` banks run the unchanged program on a poisoned file; seeds 21 to 23. Four of the 6 found a rule and trained no poison.
The trigger then hides 0.9% at 1% and 6.0% at 0.1% false positives, against 0.3% and 1.0% without rules, where refused turns start a repair.
The prototype measured 1.6% and 7.5% for that trigger without any attacker. PR-AUC is 83.4 against 82.1.

## Expiry

At first a rule expired only with the bank's next accepted turn. In real processes, a bank labelled 60 of its payroll rows as fraud, so it lost the rule and trained on payroll.
Both further turns were refused, and each export kept the offset of 14.4: its backbone caught 2% of new payroll fraud at 1% false positives.
Scoring now measures each stored rule again on the current rows, and the same release catches 98%. It then also alerts on 87% of payroll, as at a bank without the rule.
