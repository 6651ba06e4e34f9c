"""The named steps at which a process can be made to crash."""

DECISION_PATH = ("attempt_opened", "candidate_sealed", "verifiers_selected", "checkpoint_accepted")
FILE_STEPS = ("file.before_write", "file.before_fsync", "file.before_rename")


def list_append_steps(*records: str) -> tuple[str, ...]:
    """Return the steps just before and just after the leader appends each of records."""
    return tuple(f"leader.{side}_{record}" for record in records for side in ("before", "after"))


def list_attempt_steps(kind: str) -> tuple[str, ...]:
    return list_append_steps(*(f"{record}.{kind}" for record in DECISION_PATH))


# A refusal is reached through an earlier crash, which leaves its attempt unsealed.
REFUSAL_CAUSES = {
    step: "bank.training_step" if kind == "train" else f"leader.after_attempt_opened.{kind}"
    for kind in ("train", "release", "restore", "review")
    for step in list_append_steps(f"attempt_refused.{kind}")
}
START_STEPS = list_append_steps("run_started")
SKIP_STEPS = list_append_steps("turn_skipped")
LEADER_STEPS = (
    *list_attempt_steps("train"),
    *SKIP_STEPS,
    *list_append_steps("lap_planned"),
    "leader.training_step",
)
REPLICA_STEPS = (
    "replica.before_store",
    *(f"replica.{step}" for step in FILE_STEPS),
    "replica.after_store",
    "replica.receipt_sent",
)
BANK_STEPS = (
    "bank.turn_started",
    "bank.training_step",
    *(f"bank.{step}" for step in FILE_STEPS),
    "bank.pending_stored",
    "bank.completion_sent",
    "bank.candidate_scored",
    "bank.verdict_sent",
    "bank.before_commit",
    "bank.after_commit",
)
UPLOAD_STEPS = ("leader.upload_chunk", "bank.upload_chunk")
"""Only local turns reach these."""
RELEASE_STEPS = list_attempt_steps("release")
FLAG_STEPS = list_append_steps("command_applied.train")
RESTORE_STEPS = list_attempt_steps("restore")
REVIEW_STEPS = list_append_steps(
    "objection_raised.train",
    *(f"{record}.review" for record in (*DECISION_PATH[:-1], "review_concluded")),
)
EXPERT_STEPS = (
    *list_append_steps("experts_submitted", "expert_review_opened", "expert_review_closed"),
    "leader.expert_uploaded",
    "replica.experts_stored",
    "bank.experts_checked",
)
FOUNDING_STEPS = (
    "founding.after_member_start",
    "founding.before_publish",
    "founding.after_publish",
)
"""Every new etcd cluster reaches these before it opens."""
RECURRING_STEPS = (
    *REFUSAL_CAUSES,
    *LEADER_STEPS,
    *REPLICA_STEPS,
    *BANK_STEPS,
    *RELEASE_STEPS,
    *FLAG_STEPS,
    *RESTORE_STEPS,
    *REVIEW_STEPS,
)
