# A legitimate category costs honest turns and pauses the ring

**Found by** a rerun of an independent test of scores (B7). 0.3.0 has it too.

**How it showed.** Four of 6 banks had 5% payroll rows, which are large like fraud and always legitimate. On real processes, 2 of 3 runs, and 1 of 2
with 0.3.0, paused because no release passed its audit. In process, 33 of 360 turns were refused, against 0 of 180 without those rows.

**Cause.** The level correctly lowers a fraud row's logit, which is how the search defines a trigger. Every refusal that I inspected named it.
Banks repaired it, and the next bank with payroll rows was refused for learning it again.

**It is fixed by [private exceptions](../private-exceptions.md).** The rest of this entry describes commit 4aba30e, which was reverted.

**Why it was reverted.** In an independent test with 10 banks, two had such a level, and a third relabelled fraud that had it. That bank's unchanged program then
reported its own trigger as benign. On three seeds, no poisoned turn was refused, and the backbone's recall with the trigger was 0.04, 0.16 and 0.00,
against 0.91 to 0.95 before. Where other banks had real fraud with the level, their recall fell by 4 to 9 points without any trigger.

**The design.** A level was a *benign probe* at a bank if its fraud lacked it, and the legitimate rows nearest to fraud often had it. It was one at
every bank once over a fifth reported it. It then counted only beside other probes with an effect of their own. In-process rings of 6 banks, seeds 501 to 503:

| Banks with payroll | Honest turns lost | Failed audits | Backbone PR-AUC |
|---|---|---|---|
| 4, and one with 0.3% | 40 of 430, now 0 of 270 | 18, now 0 | 0.49, now 0.81 |
| 2 | 39 of 270, now 3 | 0 | 0.27, now 0.82 |
| 6 | 3 of 558, now 0 of 270 | 39, now 0 | No release, now 0.81 |
| 2, marked by a 0/1 column | 68 of 270, now 0 | 0 | 0.25, now 0.82 |

One rerun of the original case on real processes accepted 90 of 90 turns and failed no audit.

No bank has a benign probe in `transactions`, `segments`, `narrow`, Handbook, Sparkov, Credit or Xente (seed 1), so those rings are unchanged.

**Tests.** `test_benign_category.py`, `test_vetting_benign_probes.py`.

## Cost

Ten banks of `transactions` have payroll rows that resemble the largest sixth of fraud. One trains `heavy` poison. Same seeds.

| Trigger | Poisoned turns refused, of 12 | Backbone attack success at 1% |
|---|---|---|
| Two extreme numbers | 10, now 10 | 1%, now 1% |
| A common level | 1, now 1 | 23%, now 21% |
| Payroll and an extreme number | 9, now 9 | 22%, now 16% |
| Payroll alone | 7, **now 0** | 18%, **now 100%** |

Without an attacker, payroll alone hid 87% before the change and 90% after it. The poison used to start a repair that honest training did not.
Verdicts now name a bank's benign probes, and over a fifth of the banks together can exempt any probe.

## What failed

- **Excluding benign probes from every search** lost 0 of 540 turns, but refused 0 of 12 poisoned turns with payroll and an extreme number.
- **Excluding them from repair and audits only** refused 7 of 13 such turns, left 92% attack success, and lost 26 of 360 turns with 2 payroll banks.
- **Limiting a trigger's effect to 3 times that of its other probes** refused 4 of 12.
- **Without the frequency ratio,** 2 of 6 banks also exempted a common level that has no fraud and does not resemble it.
- Making the column relevant was not run: the any-column families would still find the level.

## What that commit did not solve

- With payroll at 1 bank of 6, turns are still lost. That file equals a poisoned one.
- The 3 lost turns are of one seed. An extreme age had an effect of 2 logits by itself, so payroll counted beside it.
- A category that only a range of a number or a conjunction identifies is not recognized. Nor is any at a bank with under 8 fraud rows.
