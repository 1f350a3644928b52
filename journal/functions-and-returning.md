# Functions, RETURNING and BY SOURCE

A prompt could be neither named nor shared, and ORMs and sync scripts stopped at `RETURNING` and `BY SOURCE`.

## Where a function is kept

| Option | Verdict |
|---|---|
| A keyspace of its own | Needs a second copy of ownership, grants, `DROP OWNED`, dependencies both ways, renames, and the last grants of a dropped object for running jobs. Not built |
| **Among the relations, under its signature, such as `triage(text)`** | Built. All of those, and backups, worked unchanged. The catalogs filter it out of `pg_class` |

The first version took any name that ends in a parenthesis for a signature, so a missing table `"Sales (2026)"` was reported as a
function. Now the parentheses must hold types.

The binder inlines a call, so the planner, the column rules and the answer store never see a function. The test compares
its `EXPLAIN` with that of the body written out.

## Whose privileges

A view runs with its owner's privileges, and the binder already had that. Giving a function inside a view the same would let the
function's owner replace it, and read whatever the view's owner can. So a body runs as the statement's user, as in PostgreSQL, and
in a refresh as the materialized view's owner. For the same reason nobody may shadow a built-in, or overload another's function
with a better fit, both of which PostgreSQL allows.

## What inlining gets wrong

- `f(random())` with the body `x - x` is 0 in PostgreSQL, which declines to inline it. We have no other way to run it, so it is 0A000. The
  first check used the evaluator's notion of volatile, which includes the function that raises errors, and refused `col_description('t'::regclass, 1)`.
- An argument that goes into a subquery must be rewritten over the caller's groups at once, but doing that to every argument
  breaks `GROUP BY f(x)`. It is done at each use, and only inside a subquery.

## RETURNING

A change already stores its rows in a scratch table before it touches any file, so the returned values are further columns there. They are
computed once, from the stored values, and their model calls are made in the same pass. An `INSERT` of literals skips the scratch table.

A conflict outside `BEGIN` is run again, which is possible only while the client has seen no row. Three sessions that each ran
`UPDATE counter SET n = n + 1 RETURNING n` got 40001 as long as rows went out first, so up to 1 MB is now held until the commit.

`RETURNING id` needs `SELECT`, but must not count as a read. An `INSERT` that reads its own table is taken to insert what is missing,
and would conflict with every other insert.

## BY SOURCE

The checks of an ordinary `MERGE`, on files and on key ranges, are too weak. From {1}, one merge to {5} and another to {1, 9} touch
different files and keys, and leave {5, 9}, which is neither order's result. So it conflicts with any change, as `TRUNCATE` does. A job that loses
that race three times claims the table against inserts too.

## Samples

`REPEATABLE` draws by file name and position. A hash of the row's values would survive compaction, but reads every column, and gives
equal rows one fate, so a sample of a column of statuses would be all or nothing.

## pg_dump

Against PostgreSQL 16, it sent 73 statements for a small schema, and we refuse over 40 of them, mostly for catalogs of objects that we lack. Answering them
would give a file with no models, schedules or column rules, which looks like a backup. It is refused by name instead.
