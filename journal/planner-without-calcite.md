# The planner rewrites a tree of its own, not Calcite's

## The problem
The starting design had Calcite's rules remove subqueries, push filters down and order joins. The first
spike had already shown that those rules copy model calls and that Calcite's scalar semantics are not
PostgreSQL's, so every type and operator was to be made opaque to it. That left decorrelation as the main
thing Calcite would do for us. Reading `TopDownGeneralDecorrelator` in 1.42.0 raised a doubt: it keeps one
inner column for each outer one, so a second equality with the same outer column overwrites the first.

## The experiment
Twelve small queries were run through Calcite 1.42.0's own JDBC driver, with
`topDownGeneralDecorrelationEnabled` off (the classic decorrelator) and on. They were written after reading
the source, to probe places that looked weak, so they are not a random sample. Each starts with:

```sql
WITH a(k, v) AS (VALUES (1, 10), (2, 20), (3, CAST(NULL AS int))),
     b(x, y) AS (VALUES (1, 1), (1, 2), (2, 1), (4, 4))
```

| query | right answer | classic | top-down |
|---|---|---|---|
| `SELECT k FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.x = a.k AND b.y = a.k)` | 1 | right | **1, 2** |
| `SELECT k, (SELECT count(*) FROM b WHERE b.x = a.k AND b.y = a.k) FROM a` | counts 1, 0, 0 | right | **2, 1, 0** |
| `SELECT k, CASE WHEN k = 2 THEN (SELECT y FROM b WHERE b.x = a.k) END FROM a` | NULL, 1, NULL | **error: more than one value** | **the same error** |
| `SELECT k, (SELECT y FROM b WHERE b.x = a.k) FROM a WHERE k > 1` | 1, NULL | **error: more than one value** | **the same error** |
| `SELECT k, m FROM a, LATERAL (SELECT max(y) m FROM b WHERE b.x = a.k)` | 2, 1, NULL | **AssertionError** | **third row missing** |
| `SELECT k, (SELECT max(y) IS NULL FROM b WHERE b.x = a.k) FROM a` | f, f, t | right | right |
| `SELECT k, (SELECT 7 FROM b WHERE b.x = a.k HAVING max(y) IS NULL) FROM a` | NULL, NULL, 7 | right | right |
| `SELECT k, (SELECT y FROM b WHERE b.x = a.k ORDER BY y LIMIT 1 OFFSET 1) FROM a` | 2, NULL, NULL | right | right |
| `SELECT k, (SELECT count(*) FROM b WHERE a.v IS NULL) FROM a` | 0, 0, 4 | right | right |
| `SELECT k FROM a WHERE k IN (SELECT x FROM b WHERE b.y <= a.k ORDER BY x DESC LIMIT 1)` | 2 | right | right |
| `SELECT k, v NOT IN (SELECT y FROM b WHERE b.x = a.k) FROM a` | t, t, t | right | right |
| `SELECT k, (SELECT count(*) FROM b WHERE b.x = a.k AND EXISTS (SELECT 1 FROM b c WHERE c.y = a.k AND c.x = b.y)) FROM a` | 2, 1, 0 | right | right |

The classic decorrelator failed 3 of 12, all with errors. The top-down one failed 5, three of them with
wrong rows and no error.

## The choice
Wrong rows decided it. With decorrelation and call placement both ours, Calcite's tree would have been a
detour between the binder and the planner, so the binder writes `plan.logical` directly. The bridge to
Calcite's types and operators that had been started is in commit c86afaa.

The price is that pushdown, pruning, join ordering and estimates are ours too. They were not built on
Calcite as well, so there is no measured comparison of plans or planning time.

Two properties of the tree keep the rules short. Columns are known by identity, so no rule shifts
positions. Every node keeps its input's columns, so decorrelation never has to thread one through a
projection.

## How subqueries are removed
- Most correlated conditions can be pulled up into the join. That is tried first.
- Anything else is joined with the distinct outer values (Neumann and Kemper, "Unnesting Arbitrary
  Queries"). The same route is taken on purpose when an aggregate's input calls a model, because pulling
  the condition up would ask about every inner row, wanted or not.
- A scalar subquery is a join that fails on a second match, not an aggregate that fails on a second row.
  That is what avoids the two false errors above.
- The distinct outer values come from a second run of the outer side, since no operator can feed two
  readers. A LIMIT or `row_number()` there could pick other rows the second time, so ties are broken on all
  columns in both runs. An outer value that is volatile cannot be repeated and is refused with 0A000.
