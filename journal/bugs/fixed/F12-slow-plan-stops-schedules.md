# F12. One schedule that is slow to plan stops all schedules, even after it is dropped

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `SchedulesTest.aRunThatIsSlowToStartHoldsUpNoOther`

All due runs were checked in turn on one thread, with no timeout.

Each is now checked on a thread of its own, four at a time for each user, under the job's `statement_timeout`. Planning that
ignores a timeout (H6) still holds its thread, and four such checks hold up that user's other schedules.
