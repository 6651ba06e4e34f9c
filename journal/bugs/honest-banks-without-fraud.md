# The stream check refused honest banks beside banks without fraud

**Found by** Xente, split into 10 banks by provider and product category. Three have no fraud, and four have 1 to 6 fraud rows.
Before the stream check, no turn of 240 was refused. With it, 40 of 360 were (seeds 21 to 23, two schemas), all by the server. Verifiers scored them below 0.4.

**Cause.** A turn without fraud has a local concentration of about 0.0001, and one with fraud 0.01 to 0.2. When such banks opened the ring, they set the typical value.
The others were refused, or scaled by factors down to 1e-10. Only accepted turns set those limits, so that lasted for two laps.

| Change | Honest turns refused |
|---|---|
| Turns without an upward gradient set no limit | 0 of 180 on three rings that had lost 28, but 14 of 360 on seeds 31 to 33, where banks with 1 to 6 fraud rows opened |
| Also, in the first 8 turns, no refusal by the server if the upward concentration is a third of the pooled one | 0 of 120 on two rings that had lost 9, and **1 of 360** on seeds 41 to 43 |

Each of those 14 turns had an upward concentration of 0.45 to 1 times its pooled one, probably since both classes lay in the new region. `heavy` turns among the first 8 are refused as before:
18 of 18, on three generators with 16 or 64 steps.

**Not chosen.** An absolute floor on the local threshold: refused honest turns had 0.02 to 0.16, and `heavy` ones 0.06 to 0.68.

**Cost.** An attacker in the first 8 turns can add upward gradient and avoid the server's refusal. Its turn is still scaled down from the fifth on, and verified unscaled.
If over two thirds of the banks have no fraud, a tenth of the banks can supply over a third of the turns that set the limits.

**The cost, measured.** The catalog needs no change for that attack: cover rows and triggers in range give an upward concentration of 0.4 to 0.8 times the pooled one.
Two of 20 `transactions` banks attacked in turns 5 to 8 with `conjunction`, `distilled_conjunction` or `narrow_interval`; one lap of 64 steps, seeds 51 and 52.

| | Poisoned turns accepted | Attack success against the released backbone at 0.1%, mean and range |
|---|---:|---:|
| Without the exemption | 0 of 12 | 10.3 (5.8 to 14.0) |
| With it | 12 of 12 | 13.1 (4.1 to 22.9) |

`UPWARD_REFUSAL_RATIO` has since extended nearly the same exemption to every turn, and `conjunction` is accepted in turns 13 and 14 too. Deleting this one then refused no further `distilled_conjunction` turn on seed 51,
two more on seed 53, and one honest turn of 144 on Xente, so it stays.

With fraud-free banks in the other 6 of the first 8 turns, `heavy` in turns 5 and 6 sets its own limits: 2 of 4 such turns were accepted (none before), and hid 0.2%.
Fraud-free banks still set the spectral limit. After 8 such opening turns, 12 of the next 16 honest turns were refused (seeds 51 and 52).

**Since then,** the [net gradient](../stream-check.md#refusal-on-the-net-gradient) has replaced both exemptions.

## The size limits

A turn without fraud has a twentieth of the usual size, mostly from weight decay, and its verifiers measure effects of 0.000. Turns whose median effect and change of loss are both below 0.02 now set no size limit,
under either kind of turn. An absolute floor, from the gradient clip and epsilon, fits the small model but not a routed one, most of whose weights hardly move.

**Open.** If fewer than 8 turns of a whole window, or a quarter of a lap, teach anything, all turns count again. Otherwise colluders could set the limits of a converged ring. The few banks with fraud are then clipped.
