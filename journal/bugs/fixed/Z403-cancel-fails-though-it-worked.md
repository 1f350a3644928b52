# Z403. CANCEL QUERY fails with 57P03 though it has stopped its statement

Status: fixed
Found by: a lead of an independent tester (a model), on cancels
Test: `CoordinatorsTest.aCancelThatReachedItsStatementNeedsNoAnswerFromTheOthers`

With MinIO and a second coordinator both frozen, cancelling a job on its own coordinator gave 57P03 after 12 s, and the job was cancelled. With the store up
it succeeded, since the frozen one was dropped after 4 s. The test failed with that same error.

The statement needed every coordinator's answer. Now the answer of the one that runs the query decides it at once, and likewise for `pg_cancel_backend` and
`pg_terminate_backend`. The others are still told.

If the frozen coordinator is the job's own, and the store is silent too, the error stays: from outside, that coordinator may only be cut off, and still commit. The
message now says that the cancel is not confirmed but may take effect.
