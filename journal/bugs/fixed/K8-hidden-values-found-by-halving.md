# K8. A view's reader can find hidden values by halving (also A10)
Status: fixed
Found by: independent testers (models), on what the manual admits and on access
Test: `HiddenRowsTest.noCallTellsOfHiddenRowsOrColumns`, `ViewBarrierTest.noEstimateTellsOfAHiddenRow`

A reader compared a column with a guess, and read from a figure whether a hidden row matched.

**The estimates.** Under a barrier, `EXPLAIN` gives no estimate of calls, and `estimated_calls` is 0. That closes the way that worked for any view, and cost nothing.

**The calls.** Where the view's own filter called a model, the reader's comparisons ran before it, so `calls` and `cache_hits` told whether a hidden row matched.
`SealViews` now puts a `LIMIT ALL` on such a view, below which no rule moves a comparison, a sort key or a join key. It adds no operator.
At first a view that only left-joined on an answer was sealed too, and reading one row made 99 calls. Such a join hides no left row, so tests of those rows' columns pass.
Sealing just the join's other side was tried first, and failed the test: the reader's guess still ran before the calls in `ON`.

**Cost.** For a reader who may not read its tables, `WHERE id = 7` on such a view asks about all its rows, where it made one call. Stored answers make later readings free,
and a materialized view avoids it. Views that only show answers, and readers of the tables, pay as before. Time and progress can still show that a comparison skipped a file, as in PostgreSQL.

Since [Z3562](Z3562-calls-count-hidden-rows.md) was fixed, a view that decides by an answer what to show is refused to such a reader.
