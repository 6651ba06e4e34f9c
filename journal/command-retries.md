# Repeating an operator's command

## The problem

A command's id was random, so only retries inside one process were safe. With a leader that applies
the command and withholds the reply, the first release said "no replica answered". Running the line
again then appended `pause` a second time and refused `member remove` with "was removed for good".
An operator who removed itself got a denial although the command had been applied.

## Options

| Option | Result |
|---|---|
| Print the id, and take it as an option | The user must change the command line, and scripts must parse an error. |
| Keep the id of an unanswered command in the kit | Designed first, and dropped. A `pause` that is never repeated leaves its id behind, and a `pause` a week later succeeds without pausing. Expiry and per-subject files only narrow that. It also needs the same machine. |
| Accept a refusal if the ledger holds the same action | Covers flags and removals. `pause`, `resume` and `set-laps` are always valid, so they would apply twice. |
| Derive the id from the action, and ask whether it is still in effect | Chosen. |

The id is a hash of the action plus the number of times that the ledger holds it. A repetition that
overtakes its delayed original has the same id, so the ledger takes one of them. If the ledger holds
the action and the state still shows its effect, nothing is sent. Success therefore always means that
the effect holds. If something has undone it in between, such as a circuit breaker after `resume`,
the line counts as a new command.

`reset-reference` is the one action whose effect ends by itself, with the next release. Counting the line as
new from then on looked right, but that release comes seconds after the reset, so an ordinary retry exempted
a second release from the quality check. The line is now new only after a refusal or a pause. Otherwise it says
that nothing changed, and another `--reason` makes another action.

The question is a call of its own, `PlanCommand`, because an operator that has locked itself out can
no longer read the state. It learns only that its action is applied. Rotating the only replica stops
the ring, so that repetition is answered from the list of replica certificates instead.

## `status --wait running`

It asked for the state and for the replicas' statuses at the same time. The state call retries for
2 s and the status call does not, so a replica that became ready in between gave "running" beside
"not ready". The calls are now in sequence, and `running` needs a ready leader.
