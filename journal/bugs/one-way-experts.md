# Experts stayed pending behind a one-way firewall

**Found by** a review of [the fix for turns](one-way-firewall.md).

**How it showed.** While the followers could call the leader but nobody could call them, turns went on and no expert was decided.

**Cause.** The leader collected the receipts for experts by calling the followers.

**Fix.** While an expert is pending, each follower asks the leader for its batch and sends the receipt, as for a turn.

A step-down rule cannot help: under this firewall no other replica could complete even a turn. Wrong guess: that followers need the
batch in the ledger, and so a new record. A receipt names its batch's digest, which the fold checks anyway.

**Test.** `tests/integration/test_one_way_experts.py`. It blocked only the removed call, and now blocks every replica's call of a
follower's `Ring` service.

**Cost.** `ExchangeExpertReceipt` replaces `StoreExperts` in protocol 3. Each follower makes five small calls a second while an expert is pending.
