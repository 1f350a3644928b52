# J11. A job that sorts by a text is cancelled by itself
Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `DriverPoolTest.whatFollowsADriversEndIsNotStoppedWithIt`

**How it showed.** 5 of about 1,600 small jobs with `ORDER BY name` ended `cancelled`, with 57014 "the task has ended". With the worker on one busy
core it was 3 of 9.

**Cause.** `Driver.run` completes `done` while its `Effort` is still bound. The task's end stops the driver, and then encodes the sort's samples on
the same thread, where `Effort.spend` throws the driver's stop.

**Fix.** `Driver.run` completes `done` after its `Effort` is closed, so whatever waits for a driver's end is not stopped with it.
