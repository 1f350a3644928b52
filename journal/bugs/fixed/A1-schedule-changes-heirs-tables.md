# A1. After REASSIGN OWNED, a schedule changes the heir's own tables

Status: fixed
Found by: an independent tester (a model), on grants, logins and the audit
Test: `JobNamesTest.aScheduleKeepsItsTableUnderAnHeir`

`"$user"` in a stored search path was expanded with the new owner, so the next run emptied the heir's `staging`.

The schedule now keeps its names' meanings, as [F1](F1-names-looked-up-again.md) describes. For jobs and schedules that the
earlier release stored, `JobOwners.reassign` records the old owner's path in the same commit.
