# J11. A job that sorts by a text is cancelled by itself
Status: open
Found by: an independent tester (a model), on jobs and schedules
Test: `DriverPoolTest.whatFollowsADriversEndIsNotStoppedWithIt`

**How it showed.** 5 of about 1,600 small jobs with `ORDER BY name` ended `cancelled`, with 57014 "the task has ended". With the worker on one busy
core it was 3 of 9.

**Cause.** `Driver.run` completes `done` while its `Effort` is still bound. The task's end stops the driver, and then encodes the sort's samples on
the same thread, where `Effort.spend` throws the driver's stop.

**A fix would** complete `done` after the `Effort` is closed, on success and on failure. None has been tried.

**The test** makes the race certain on one driver. It runs no job.
