# F7. After a store outage that begins in a commit, audit records and their costs are doubled
Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `RecordBookTest.aBatchWhoseCommitLostItsReplyIsNotSavedAgain`

An append of records that ended in 08007 was made again, though it had landed. Now each append commits how far the coordinator's queue is saved, and
the next skips that much: see [K19](K19-changes-without-audit-records.md). The test is of that bookkeeping, since a real 08007 takes a minute to come.
