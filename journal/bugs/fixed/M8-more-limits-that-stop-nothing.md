# M8. More LIMITs that stop nothing
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aLimitStopsRandomAnswersThatAJoinHolds`, `MovedCallsTest.aRowThatIsTriedManyTimesHasOneRandomAnswer`, `MovedCallsTest.aLimitStopsTheSamplesOfASubquery`, `MovedCallsTest.aLimitStopsCallsThroughAnotherLimit`, `RandomCallsTest` (limits and sets)

**How it showed.** `LIMIT 10` over a subquery with `LIMIT 5000` made 5,000 calls. Over an `EXISTS` with a sample, it asked about the whole table.

**Cause.** `Demand.through` starts anew at each `Rel.Limit`. A sample is drawn before the join that would repeat it.

**Fixed.** A smaller demand now passes through an inner LIMIT or OFFSET, if it wants no order or starts with the inner one's. That LIMIT keeps its own count, and
tells the calls below it the lesser of the two. It hands no order down, since a second sort below it could change which rows it keeps. The test had failed with 5,000 calls
against a bound of 42, and now makes 10. A job of this shape replays from stored answers, where the inner LIMIT's pieces used to be kept.

An `EXISTS` or `IN` on equalities now streams its subquery, with each key once, and holds the outer rows. See [held calls](../../held-calls.md).

**Fixed later.** All the outer rows that meet an inner row must share its random answer, so the call could not move above a join. With [candidates first](../../candidates-first.md), it is keyed by the statement and its row's origin, and entered in the table of outcomes. The tests failed before. No tester has tried this fix. Jobs and materialized views are [Z3580](Z3580-random-answers-of-jobs-under-a-limit.md).
