# Z3561. A negative count with no rows is no error where something may spare its subquery
Status: open
Found by: a developer (a model), fixing Z3220
Test: `NegativeCountsTest.soItDoesBelowALimitThatIsNotReachedOrAJoinOnItsRows`; the fixed part: the rest of `NegativeCountsTest`, and `MovedCallsTest.aNegativeCountOfARowThatAModelAcceptsFailsThoughItsSubqueryHasNoRows`

`CheckRowCounts` tested a count early only where its query was sure to run. Behind a model predicate, a join, a condition or another LIMIT, a negative count failed only if there was a row to limit.
Testing those early failed queries for rows that are left out, in two of six cases when [Z1320](Z1320-negative-count-of-an-empty-subquery.md) was fixed.

**PostgreSQL's error depends on its plan.** On 17.10, one join gave 9 rows by default, and failed under `join_collapse_limit = 1`. An `ORDER BY id LIMIT 1` failed with a sort, and gave its row with an index.
So the aim is to fail only where every plan must run the subquery.

**Fixed.** `CarryNegativeCounts` keeps an outer row with a negative count though it has no partner. It passes the conditions on the subquery's columns, meets all other conditions and joins, and fails the statement if it is left.
A count that is looked up is also tested below a condition, a LIMIT or a left join. The tests were seen to fail first.

They found the opposite fault too: `LATERAL (SELECT * FROM (... LIMIT n) l WHERE n > 0)` failed for a negative `n`, where PostgreSQL gives rows. That is fixed.

**Cost.** Such an inner join becomes a left join, and a semi join a mark join, so they have fewer join orders. A model call that guards the subquery gets a second site, which only rows with a negative count reach. No time was measured.

**Open.** There is still no error for no rows:
- below a LIMIT or a fetch size, unless the rows are sorted by the subquery's column with no model call, or are aggregated to one. Only the end of the rows shows that the LIMIT needed them all;
- below a join on the subquery's columns, two equalities with them, or an `OR` or `CASE` that mixes them with others. The other side, or an implied condition, may spare the subquery;
- if the subquery of an inner or semi join calls a model, since another kind of join could cost a right query more calls;
- for a looked-up count in an inner join, and for any count in a `WITH` query with several readers, a nested subquery or the padded side of an outer join;
- in a job or a view of 0.4.0 with random answers, whose plan must stay.
