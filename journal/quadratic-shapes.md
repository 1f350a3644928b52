# Guards, and joins with no key

## A subquery that no row needs

`CASE WHEN false THEN id IN (SELECT v::int ...) END` failed on a bad `v`. A subquery becomes a join, and a join reads its other side in any case.
The first guard wrapped each term that commonly fails in a `CASE`. Of twelve forms tried beside PostgreSQL, nine still failed: join keys, the
value of an `IN`, set-returning functions, `to_date`, an overflow, a nested scalar subquery. A wrapped key also stops being a key.

| Option | Why not, or why |
|---|---|
| Wrap more terms | A list that will leak again, and joins inside become quadratic |
| Carry an error as a value until a row asks | Right in every case, but every operator and exchange would have to know |
| **Give the subquery no rows** | Each of its scans is semi-joined with the first outer row that needs it, under a barrier. No term changes |

The price is a second reading of the outer rows, up to the first that needs the subquery. It is paid only under a guard, and only if the
subquery has something that can fail. A `WHERE` counts as a guard where it is on one table, and the subquery divides or parses text.

## Joins on alternatives

A join on `a = x OR b = y`, or on `a = ANY (array)`, tried every pair. A hash table with several indexes would serve every kind of join, but the
rows could not be dealt out by any one key, so one side would go to every worker. The planner writes them as plain hash joins instead.

- An inner join is a union of its arms, each without the pairs of those before it. Arms such as `a IS NULL`, which test one side, become filters.
- `EXISTS` is one mark for each arm. Making the pairs would be quadratic again where an arm's key has few values.
- A left join numbers its rows, finds the pairs, and joins them back.
- A key with few values beside the `OR`, such as a tenant's, counts as none. We had missed that, and found it by trying two dozen queries on 200,000 rows.
- A correlated `NOT IN` keeps its correlation as a key in each of the three joins that an uncorrelated one had already.

With `small_table_rows = 0` these rules apply to any size, so the random queries that are compared with PostgreSQL reach them.

## Looking for others

`GrowthBench` runs the random queries on tables of up to 3,600 and 36,000 rows. Of the first 400, PostgreSQL's time grew at most 20 times for 327, and
ours grew more, or passed 5 s, for 10 of those. We had expected joins; most were work that did not need doing. Five remain.

| Kind | Queries | Now |
|---|--:|---|
| A subquery sorted on outer values only | 2 | the key is dropped, and the first rows settle it |
| `WHERE false` beside a subquery, which still ran | 2 | a join with no left rows is none |
| A constant `IN` a subquery, asked for each row | 1 | asked once |
| A subquery that reads a table for each outer row, but whose value, or `HAVING`, depends on the outer row alone | 4 | unchanged |
| An `OR` with an arm that most rows pass | 1 | unchanged: the join's own result is quadratic |

A fresh seed then gave 3 of 239. All three have a subquery that is correlated with no equality. PostgreSQL runs it row by row, and stops at a first match
or never reaches it; a join with the distinct outer values makes every pair. That kind is open.
