# Z3805. After a lost worker, an inner LIMIT with no order asked about other rows
Status: fixed
Found by: an independent tester (a model), on LIMIT
Test: `PlanShapeTest.anInnerLimitGivesItsRowsTheSamePlacesInAReplay`

A regression from [candidates first](../../candidates-first.md), never released. An inner `LIMIT 2000` asked about up to 3,395 rows, since its rows were numbered as they arrived.

**Fix.** `CandidateWindows.within` breaks ties by the columns that the trials use. A list keeps its own order. It costs a sort of those rows.
In the finder's script all twelve statements now ask about 2,000 rows. The old plan was seen to lack the order, but the test was not run on it.
