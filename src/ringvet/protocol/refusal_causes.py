"""Each refusal reason as a sentence, for the dashboard and the refused bank's log."""

from ringvet.protocol.records import RefusalReason

REFUSAL_CAUSES: dict[str, str] = {
    RefusalReason.INTERRUPTED: "The replicas interrupted it, through no fault of a bank.",
    RefusalReason.CANDIDATE_LOST: "The replicas lost the update, through no fault of a bank.",
    RefusalReason.TIMEOUT: "It did not finish within its timeout.",
    RefusalReason.DISCONNECTED: "The bank lost its connection.",
    RefusalReason.DECLINED: "The bank declined to train.",
    RefusalReason.VOTE_UNDECIDED: "The vote was split, and the deciding verifiers did not answer.",
    RefusalReason.NO_DATA: "The bank had no rows to train on.",
    RefusalReason.NON_FINITE: "The bank sent infinite or NaN values.",
    RefusalReason.WRONG_SHAPE: "The bank sent a tensor of the wrong shape.",
    RefusalReason.OVERSIZED: "The bank sent more than a turn may.",
    RefusalReason.MALFORMED: "The bank sent a message that is not valid.",
    RefusalReason.MEMBER_INACTIVE: "The bank was suspended or removed.",
    RefusalReason.SERVER_CHECK_FAILED: (
        "The replicas found the update far more concentrated than honest ones, as a backdoor or "
        "wrong labels make it."
    ),
    RefusalReason.COMMITTEE_VOTE_FAILED: (
        "Other banks tested it on their own rows, and found that it hides fraud or worsens the "
        "model."
    ),
    RefusalReason.PANEL_VOTE_FAILED: (
        "A random panel of banks tested it on their own rows, and found that it hides fraud or "
        "worsens the model."
    ),
    RefusalReason.RELEASE_CHECK_FAILED: "Its panel's figures failed the check of a release.",
}
