# Z314. A clock that is behind for a few seconds makes a schedule run when no tick is due

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `SchedulesTest.aClockThatWasBehindForAMomentMakesNoTickDue`

The fix of [P6](P6-fast-clock-silences-schedules.md) caused it. It moved the next run back to any tick with no recorded run, such as one before the `SUBMIT`, and
with the right time that tick was overdue. The test found a run where it expected none.

A clock that falls behind looks just like one that had been ahead, so the move stays, but the schedule keeps the time that it was moved from. If the clock
then leaps over all the ticks in between, the move is undone. A bound at the time of the `SUBMIT` was rejected, since that time can be the false one.

A tick that the wrong clock itself reaches still runs, as it does with a clock that is ahead, and that run ends the chance to undo the move. If a clock was ahead
and the cluster is then down over all the ticks that it had skipped, its early run counts for them.
