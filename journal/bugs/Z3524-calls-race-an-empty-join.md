# Z3524. Calls race a join whose other side is empty
Status: open
Found by: a generated test
Test: `GeneratedDeadlinesTest.noLiveCallGoesOutBeforeAJoinFindsItsOtherSideEmpty`

This is what [Z2452](Z2452-survey-ignores-an-empty-join.md) leaves. At seed 16, a right join to no rows made no call without a deadline, and 77 with one.

By reading, both sides of such a join run at once, as in [K31](K31-empty-side-of-a-join.md), so calls go out until the empty side has ended. A job with a deadline runs that race again in each later survey. The generated test therefore compares only the batches' lines where a table is empty. No fix was tried.
