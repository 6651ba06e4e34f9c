# Exceptions stay private

**Problem.** [A legitimate category](bugs/legitimate-category-refused.md) that resembles fraud is a trigger by vetting's definition. Exempting it was reverted,
because a bank that relabels fraud has the same file. So the question is avoided: whatever lowers a score stays at the bank that has the rows.
[The threat model](../docs/threat-model.md#exception-rules) has the design, and the last section below its results.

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

## The rules in detail, as of 0.5.0

[The manual](../docs/threat-model.md#exception-rules) has the outline.

A rule covers a whole hash bucket. An export holds only its number, so the values are named from the first rows of the bank's data or of the scored file,
and `bank export` names none. The limits of a numeric condition are values from the bank's rows, and are in the export.

A rule is a conjunction of up to 3 conditions: a level, a missing value, or a range that ends at values that the bank has seen. The search reads up to
2,048 fraud rows and 32,768 legitimate rows, and needs 8 of each. It scores them with naive Bayes without its negative terms, which cannot learn an exception.

A rule's **expected** fraud count is what its legitimate rows predict once the rule's columns have other rows' values, as in a control.
A rule needs all of these:

- 15 expected fraud rows for each condition.
- 10 times as many expected fraud rows as real ones plus 1. The offset is 2.5 times the logarithm of that ratio.
- Expected fraud odds of 4 times those of the bank's other rows.

### Results

In-process rings of 6 banks with 20,000 generated rows each, of which 5% are payroll at some banks; the small model, 10 laps, seeds 21 to 23.
PR-AUC is the worst bank's, on new rows of its own kind, as the mean and the range of the seeds.

| Banks with payroll | Honest turns accepted | Failed audits | Rings released | PR-AUC of `fraud_score` |
|---|---:|---:|---:|---|
| 1 | 180 of 180 | 0 | 3 of 3 | 0.825 (0.813 to 0.835) |
| 2 | 179 of 180 | 0 | 3 of 3 | 0.823 (0.813 to 0.828) |
| 4 | 180 of 180 | 0 | 3 of 3 | 0.830 (0.818 to 0.837) |
| 6 | 180 of 180 | 0 | 3 of 3 | 0.845 (0.837 to 0.854) |
| 2, marked by a numeric range | 180 of 180 | 0 | 3 of 3 | 0.791 (0.778 to 0.817) |
| 2, marked by a range and a level together | 179 of 180 | 0 | 3 of 3 | 0.733 (0.713 to 0.760) |
| 4, without rules, stopped after 90 attempts | 239 of 261 | 4 | 1 of 3 | 0.809 (0.790 to 0.820) |

The level hides no fraud from the median bank's shared backbone, at 1% or 0.1% false positives, even if a third bank relabels its fraud with that level or trains `heavy` on it.
With 4 payroll banks and no rules, it hides 63% at 1%. The range hides 6% and the conjunction 15%.

No bank has a rule in Sparkov (by state or by category), Handbook, Credit, Xente or `transactions`. Four of 120 `segments` banks have one.

### Limits

- At the bank that holds a rule, fraud that matches it gets the offset too. Only the local model and the experts can then catch it. Unreported fraud can become a rule.
- A new rule reaches the scores only with a release that contains a later turn of the bank. The backbone alerts on a kind of row that the bank has no rule for,
  and so can experts that were trained before such rows appeared.
- Rows with too much fraud for a rule are trained on. The stream check may then scale the bank's updates down to almost nothing.
- Rows that resemble only other banks' fraud, and relations between columns, are not found.
- A malicious bank can ignore its rules. They are no defence, although an unchanged program leaves out a poisoned file's rows if they form an exception.
