# Z2006. After a clock step, a schedule runs twice in one period
Status: fixed
Found by: an independent reviewer (a model), on what the journal admits
Test: `SchedulesTest.howeverTheClockIsSteppedEachPeriodHasOneRun`

A schedule remembered from where its next run had been moved, and guessed from that what the clock had done. Two steps, a late run or a tick under the wrong clock each broke the guess. All five seeds of the new test repeated periods.

A run is now due only if none of the last 61 began between the same two ticks. A highest tick would have been simpler, but stops a schedule after a clock that was ahead. The runs' times were already stored, so old schedules are covered too.

A run under a clock that was ahead counts for the period that it saw, which then gets no other. One case of an older test asserted such a second run, and was changed. No tester had tried the fix when this was written.
