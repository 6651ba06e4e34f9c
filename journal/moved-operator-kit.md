# A moved kit hides the operator's stored commands

**Found by** reading the code in an independent test of the operator's tools. **Open.**

**How it showed.** After a flag was stored, `kit/` moved to `secrets/kit/` and `kit_directory` was changed to match. The tool then loaded
0 of 1 commands, without a warning. It could neither expose an old disk nor list that flag after a forced recovery.

**Cause.** `acknowledged-commands/` is looked up beside the kit, and an absent directory is normal for a new operator.
Moving it with the kit avoids the bug.

| Option, not built | Why |
|---|---|
| Store the commands in the kit | A kit may be read-only, or lost and replaced. |
| Store them beside the configuration file | A moved file would then hide them, and those of existing custom kits would need a second location. |
| Record the last location in the configuration file | The file may be read-only, and this is a new mechanism. |

**Test.** The expected failure in `tests/known_issues/test_moved_operator_kit.py`.
