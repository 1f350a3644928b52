# Z4201. A materialized view replaces the random answers of its subqueries at each refresh
Status: fixed
Found by: an independent tester (a model), on the core
Test: `RandomAnswersOfViewsTest.anAnswerInASubqueryBelongsToItsOuterRow`

With a call above temperature 0 in a correlated subquery or under `LATERAL`, each refresh bought and replaced all 60 answers, though no table had changed.

**Cause.** Decorrelation numbers the outer rows and shares them. Their readers had no origin, so the answers belonged to the statement. So did those of any call inside a shared query.

**Fix.** A shared query that numbers its rows also gives a digest of their origins (`RowOrigins.withLastingIds`), which a grouping by that number passes on. Calls inside shared queries are keyed like others.
The digest does not replace the number, so no join depends on it, and a mistake in an origin cannot change a view's rows.

**What it cost.** 32 bytes for each shared row. A view from 0.4.0 buys these answers one last time, since they were stored under a past statement. A job that 0.4.0 started keeps its keys.
Rows that have no origin, such as those of text files or an `ORDER BY`, are asked about again as the manual says, inside a subquery too.
