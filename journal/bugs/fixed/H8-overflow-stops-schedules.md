# H8. One schedule's `StackOverflowError` silently stops all schedules

Status: fixed
Found by: an independent tester (a model), on stressing nodes
Test: `SchedulesTest.aRunWhoseCheckOverflowsTheStackFails`

The error ended the one thread that started scheduled runs. It now fails that run, and [each run starts on its own
thread](F12-slow-plan-stops-schedules.md).
