# T9. A range of weekdays that starts at `SUN` is refused

Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `SchedulesTest.aTimeOfDayComesOnceADayWhenClocksChange`

The cron library reads `SUN` as day 7, so `SUN-THU` ran backwards. At the start of a range it is now given as 0.
