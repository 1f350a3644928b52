# Z3524. Calls race a join whose other side is empty
Status: open
Found by: a generated test
Test: `GeneratedDeadlinesTest.noLiveCallGoesOutBeforeAJoinFindsItsOtherSideEmpty`

This is what [Z2452](fixed/Z2452-survey-ignores-an-empty-join.md) leaves. Both sides of a join run at once, as in [K31](K31-empty-side-of-a-join.md), so calls go out until the empty side has ended. The test makes 150.

A job with a deadline runs that race again in a later round's survey. At seed 16 it made up to 77 calls in about one run of six, and the job without one made none. Such a survey is now left out if its rows all come from that join, but not if a union or an aggregate lies between. The generated test therefore compares only the batches' lines where a table is empty. The race itself was left as it is.
