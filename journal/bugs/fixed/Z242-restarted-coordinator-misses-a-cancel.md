# Z242. A coordinator that restarts after CANCEL QUERY runs the cancelled job

Status: fixed
Found by: an independent tester (a model), on the fix of Z130
Test: `SilentCatalogTest.aCoordinatorThatStartsLaterHearsOfACancelThatIsNotRecorded`

[Z130](Z130-cancelled-job-starts-again.md)'s fix kept a cancel only on the coordinators that heard it. One that started later, and got the store back first,
took the job over and committed it. In the test, the job was never recorded as cancelled.

While any job runs, each coordinator now asks the others for their unrecorded cancels, three times a second. A cancel is still missed if
no coordinator that knows of it can be reached.
