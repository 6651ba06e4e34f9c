# A moved kit hid the operator's stored commands

**How it showed.** After a flag was stored, `kit/` moved to `secrets/kit/` and `kit_directory` was changed to match. The tool then loaded
0 of 1 commands, without a warning. It could neither expose an old disk nor list that flag after a forced recovery.

**Cause.** `acknowledged-commands/` was looked up beside the kit, and an absent directory was normal for a new operator.

| Option | Result |
|---|---|
| Store the commands in the kit | Not built. A kit may be read-only, or lost and replaced. |
| Store them beside the configuration file | Not built. A moved file would then hide them. |
| Require the directory of every operator | Not built. `status` would fail after the upgrade for each operator who has given no command. |
| Enrolment creates the directory and names it in `command_directory`; a named directory must exist | Chosen. |

An older `operator.toml` has no such key. Its directory may be absent only while the kit is beside that file, where enrolment put it. Moving both
away from the commands is therefore still silent until the key is added, which is an upgrade step.

**Tests.** `tests/unit/consortium/test_command_directory.py`.
