# R1. A schedule on a temporary table empties the permanent table of that name

Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `JobNamesTest.aScheduleMayNotUseATemporaryTable`

Once the session had ended, each tick found the permanent table that the temporary one had hid.

`SUBMIT ... SCHEDULE` now fails with 0A000 if any of its [recorded names](F1-names-looked-up-again.md) is temporary. The earlier
release kept nothing by which to tell such a schedule, so users have to look through theirs before they upgrade.
