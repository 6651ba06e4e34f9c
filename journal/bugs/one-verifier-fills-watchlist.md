# One verifier took every unconfirmed entry of the watchlist

**Found by** an independent test of the ring's rules. One bank of 10 claimed effects of 10,000 logits, and held 50 of 50 such entries.

**Cause.** The three largest claims won, whoever made them, and each turn kept only its largest.

**Fix.** Each verifier has one claim. The two largest have an entry, and the third entry rotates through as many further claims as include an honest one.

**Rejected.** A cap on the effect changes nothing, since liars renew their claims. No later committee can disprove a claim: a true trigger has no effect in honest turns either.

**Cost.** From 40 banks, the third largest claim is no longer measured in every turn. If a tenth of 240 banks lie, the best honest claim is measured in one turn of 23, and of 2,400 banks in one of 239.

**Tests.** `test_inflated_findings_of_one_verifier_do_not_displace_an_honest_finding` and `test_finding_of_one_honest_verifier_is_measured_whatever_a_tenth_of_the_banks_claim` in `tests/unit/vetting/test_vetting_minorities.py`.
