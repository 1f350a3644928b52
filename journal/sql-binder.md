# Our own binder, not Calcite's validator

## The problem
The promise is PostgreSQL's answer or a refusal. The first spike had listed what Calcite's validator and converter do
instead: strings in a `CASE` are padded, `avg` of integers is an integer, `timestamp - timestamp` is rejected, and
`f(x, model => 'm')` throws a `ClassCastException`. They also copy a call: twice for `BETWEEN`, `COALESCE` and `NULLIF`,
and once for each use of a subquery's column. Some of that has a switch and some has none. So the binder was ours from the
start, and the question was what it should build.

## Calcite's algebra, then ours
The first version of the API built Calcite's `RelNode`s (commit c86afaa). To keep Calcite's rules from applying its
semantics, every type but boolean and the integers was opaque, and every constant of such a type was a call with no
operands. `VALUES` and set-returning functions needed nodes of our own, and a window's `FILTER` and `GROUPS` had to be
smuggled in the operator's name. It was removed in f645a3f, before any query used it, once Calcite's decorrelators
proved wrong ([planner-without-calcite.md](planner-without-calcite.md)). Columns known by identity made the binder
simpler than planned: a correlated column is just a variable from further out.

## Reading something twice
A `WITH` query is copied for each use, so that each use's filters save calls, and the engine has no operator that spools
rows. But two copies of `SELECT ... LIMIT 100` keep different rows on a cluster. `UPDATE`, `DELETE` and `MERGE` have the
same trouble, since they run once to find the files and again to rewrite them, and
`WHERE id IN (SELECT id ... LIMIT 1000)` is an everyday way to write them.

| option | why not, or why |
|---|---|
| One pass over the whole table | A change to last month would read and shuffle all months. |
| Refuse every `LIMIT` there | It refuses the everyday idiom. |
| Break ties by the other columns | Chosen. It costs a top-k, and only where something is read twice. |

These were weighed, not measured. Volatile functions cannot be made repeatable in this way, and are refused.

## Recursion by unrolling
Recursive queries were to be refused, until asyncpg turned out to look up array types with one. Without a spool, round n
holds a copy of each round before it, so the size is quadratic and a budget decides the rounds: 19 for a counter, 13 for
a join, which took 1 to 2 s over 40,000 rows on a loaded machine. One more round must fail the statement if it has a
row. That took three tries:

1. A filter that always fails, above the extra round. It read no column, so the planner pushed it below the round's
   joins, and finite recursions failed.
2. `LIMIT 1` under that filter, as a barrier. It held at the top level, but not in a correlated subquery.
3. The failure stands behind `CASE WHEN count(*) > 0`, in the filter and in every column. It then cannot move, and no
   filter from outside can drop the rows first.

An endless counter with `LIMIT 5` still gave 1, 2, 3, 5, 6, from whichever rounds finished first. The rows are now sorted
by round, so that query reaches the failure instead.

Nineteen rounds did not cover a list of two months' days. A step that only filters and projects its own last row needs
no other rows, so it now travels to a set-returning function as an expression, and runs up to 100,000 rounds. A query
inside an expression had one round, since the planner copies it to remove a correlation. That now holds only if it
reads an outer column.

## What comparing with PostgreSQL found
Written cases, generated queries and the sql-logic-test suite all run against a real server. We expected the generated
joins and subqueries to find the most, and they found nothing. The differences came from elsewhere:

| found by | difference |
|---|---|
| generated single operations with mixed types | `NULLIF` had the common type, where PostgreSQL has the left type of the `=` that it chose. `max(varchar)` was not `text`, `max(boolean)` existed, and `NULL - NULL` chose the `jsonb` operator. An `IN` list gave one type to columns and constants alike, where PostgreSQL compares each column on its own. |
| rereading the rewrite, then a written case | `UPDATE ... WHERE a AND b` evaluated `b` for rows where `a` is NULL, and so divided by zero. A filter stops at a NULL conjunct, but the `CASE` of the rewrite did not. |
| statements at the size limits | 475 chained `WITH` queries overflowed the planner's stack, as each was bound at depth 1. A use now counts its query's height. 5,000 conditions joined by `OR` ran the workers out of memory in the evaluator. |
| each literal of the written cases as a parameter in turn (318 statements) | `percentile_disc($1)` was ambiguous, and describing a statement raised errors of constants that a parameter would have guarded. |

`upper('é')` is `É` here and `é` in a C-locale PostgreSQL. The reference database now has `LC_CTYPE = 'C.UTF-8'`, which
agrees.

The test tables are small enough for the coordinator to read alone, so at first no generated query had an exchange. A
second schema hides each table in one of 12,000 rows, behind a filter that cannot prune.

## Two differences that were first only documented

**A time in a view or a default.** Views and defaults are stored as text and bound at each use, so
`at < '2026-03-01 10:00'` meant another instant to each reader, and `DEFAULT 'now'` moved. One way out was to store the
defining session's zone and clock beside the text, which changes two stored formats. Instead the binder writes each such
literal's value into the text, as `pg_get_viewdef` shows it in PostgreSQL. It goes by position, since the same string can
be text in one place and a time in another. Only this way was built.

**The padding of a `char(n)`.** Values were first stored trimmed and padded by their type, so `array_agg(c)` and `max(c)`,
whose types drop the length, lost it. A second version kept the length when all inputs agreed on it. It refused arrays of
mixed lengths (4 of 10,000 generated operations), and `coalesce(c, 'x')` still lost its spaces. Values now carry their
padding, as in PostgreSQL, which removed both cases and the class that inferred lengths. Comparisons are rewritten to
trim first. The price is that a scan cannot skip files by a `char(n)` column.

## What analysts' queries found
The generators vary a query's structure and few of its functions. About 640 queries and expressions written as an
analyst would were then run beside PostgreSQL. Of the first 486, 69 gave another answer, or an answer for an error, and
nearly all of those lay in small languages inside strings: regular expressions, the templates of `to_char`, `to_number`
and `to_date`, and zone names. `SET TimeZone = 'CET'` had no summer time. A sweep of 17,000 calls over PostgreSQL's own
list of signatures found only a variance that overflowed to infinity, and a NULL start in `array_position`.

The worst came from sharing a volatile call. `CASE floor(random() * 2) WHEN 0 ... WHEN 1 ...` drew again for each `WHEN`,
so a quarter of its rows were NULL. It is now a look-up in an array, and `sum(random())` no longer shares its draws with
another aggregate.
