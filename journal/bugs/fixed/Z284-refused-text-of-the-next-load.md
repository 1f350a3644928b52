# Z284. A text of the next load that the model refuses fails the job before it

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aTextOfTheNextLoadThatTheModelRefusesIsNotTheJobs`

The job failed with 38000 for a row that was not in its input. The fix of [Z235](Z235-next-load-fails-a-job.md) forgave the later reading its errors of data, but not a failed
answer. That reading now confirms nothing then too.
