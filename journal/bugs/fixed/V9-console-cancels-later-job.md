# V9. The console cancels a new job of the same name

Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.cancelSparesALaterJobOfTheNameAndDetailsShowOneRun`

A confirmation that was left open cancelled by name, and so hit a job that had been submitted since.

The request now carries the job's query id, and is refused if that job is gone. `CANCEL JOB` still goes by name, so the few
milliseconds between the check and it remain.
