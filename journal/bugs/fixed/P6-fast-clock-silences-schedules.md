# P6. A clock that is ahead for a few seconds silences every schedule

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `SchedulesTest.aClockThatWasAheadSkipsNoTickAndOneThatIsBehindRepeatsNone`

The next run was computed from the false time, and never questioned.

The keeper now moves it back if an earlier tick is still to come. Doing that blindly would let a clock that is behind repeat a
tick, so it does not if a kept run started within a minute of that tick. The early run, with its false `now()`, still happens.
