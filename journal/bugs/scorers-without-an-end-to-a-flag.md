# Three ways in which a flagged part could score on

**Found by** a check of the promises, which had filed the first two as limits, and an independent test of the scoring clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A removed bank kept its backbone for an hour. | A denial counted as a silent ring. | After a denial the age limit is 4.5 s, until the ring answers. The stored time of the last answer is deleted. | `test_only_a_removal_counts_as_a_refusal_and_it_lasts_until_an_answer` |
| `ringvet serve` scored without limit while its ring was silent. | Its plan had no age limit. | It has the bank's, or an hour with another member's configuration. | `test_export_has_the_age_limit_unless_it_is_from_another_ring` |
| A bulk answer used a release 5.4 s after its flag. | A request kept the model that it began with. | The model is checked again before the answer, and the request is scored again if a part has been flagged. | `test_request_is_scored_again_if_a_flag_arrives_before_its_answer` |

A first version also dropped the backbone between `member rotate` and `enrol install`, so each renewal would have given 503. A replica now marks the denial of a replaced key
(`test_ring_tells_a_replaced_key_from_a_removal`). Replicas of 0.5.0 do not, so with them a renewal does have that effect.
An independent test still saw it in one of four rotations. The likely cause is an unmarked denial of a poll that was open during the rotation, so a marked one now ends the refusal
(`test_unmarked_denial_at_a_key_rotation_lasts_only_until_the_next_poll`).

A removed bank still kept its experts, which was [fixed later](removed-bank-kept-experts.md).
