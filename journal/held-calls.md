# Calls that a LIMIT cannot pace

**Problem.** `Demand` paces one stream in one driver. Calls outside that stream asked about every row: in a union's branches, in a join's held side, and under a count that differs for each outer row (K9, M8, Z410).

**The oracle came first.** `RandomCallsTest` has tiny tables and bounds only the total of a family, so a query that asks about everything hides in it. `RandomLimitsTest` has 1,200 and 2,400 rows, and bounds each query by 12 calls for each row of its LIMIT and slack.
That is looser than the promise, which counts by call site. It tells a LIMIT that stops calls from one that does not.

| Family | Over the bound before, of 25 | After, of 50 other seeds |
|---|---|---|
| Unions | 20 | 0 |
| Joins | 13 | 0 |
| Random answers in `EXISTS` or `IN` | 25 | 0 |
| A count for each row | 17 | 0 |

No run had a wrong row. The generator lost three shapes in between, so the first column is somewhat high. A running number in descending order needs every answer. A join above a union, ordered by both sides, is still open.
`rank() <= outer column` becomes a join's condition, and is no LIMIT.

**What was built.**

| Calls in | Mechanism | It replaced |
|---|---|---|
| A union's branch | `WantedRows` derives the rows that are sure to be enough, through values, filters, `DISTINCT` and nested unions | A rule for `UNION ALL` just below the LIMIT |
| A join's held side | `StreamHeldSides` writes the join in a form that `Demand` already reaches | Nothing |
| A subquery with its own count | `CountedWindow` makes the count a key of the partition. A subquery that is the same for all outer rows runs once, up to their largest count | Two thresholds, a sort for each outer value, and the binder's test of the count's form |

On a million rows, with two workers on a busy machine, one run each:

| Query | Calls | Time |
|---|---|---|
| `FULL JOIN ... USING (id) ORDER BY id LIMIT 10`, with a model predicate on each side | 42 | 7.0 s |
| An `EXISTS` in a `UNION`, `LIMIT 10` | 27 | 0.9 s |
| An `EXISTS` above temperature 0, `LIMIT 10` | 26 | 0.6 s |
| `LATERAL (... LIMIT id % 3)` for a million outer rows | 4 | 1.6 s |

The full join reads each side twice and sorts all pairs before its first call. It was not profiled.

**The aim was one mechanism, and that was missed.** None of these was built, so the reasons are reasoning, not measurement:

| Option | Why not |
|---|---|
| Pace several inputs of one operator, merged in order | It would cover all unions and set operations. A driver is a chain, and a buffer between two hides rows from the count, so it needs a new driver. It is the way to close Z410 |
| A `FULL JOIN` as a left join and an anti-join, each with a LIMIT | Where every row has a partner, the anti-join asks about all of them to find none |
| Key a random answer by its row, and ask after the join | A statement's table of outcomes leaves random answers out, so two copies of a row could get different ones. It is the way to close M8 |
| A `Cutoff` at the largest count, in place of a gate | It reaches into subqueries and groups, but starts as `LIMIT 1` does (Z264), and hides the calls from an outer LIMIT |
