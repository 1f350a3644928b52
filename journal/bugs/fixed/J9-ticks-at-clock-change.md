# J9. Schedules run on the wrong day, or skip a tick, at a change of clocks

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `SchedulesTest.aTimeOfDayComesOnceADayWhenClocksChange`

An hourly schedule matched its days in the offset of the day on which it was computed, and `15,45 2 * * *` lost 02:45 on the day
that skips it.

`Ticks` now goes through the times of the clock face, turns each into its instants, and takes the first. Near a change it looks
back and ahead by the shift.
