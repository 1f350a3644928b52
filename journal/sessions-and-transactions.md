# Sessions and transactions

## Read committed, not snapshot, by default

The plan was snapshot isolation, which an immutable catalog gives for nothing. But psycopg opens a transaction before
its first statement and keeps it open. Under snapshot isolation such a client would not see a write that was acknowledged
before its read began, nor the table of a job that it had just waited for. So each statement moves its transaction onto
the newest catalog the same way that a commit does ([commit checks](commit-checks.md)). `REPEATABLE READ` skips the move.
`SERIALIZABLE` is refused, since nothing tracks reads.

## Blocking sockets on virtual threads

The protocol server uses no event loop. Each connection has one virtual thread that runs its statements and blocks on
writes, which is all the back-pressure there is, and one that only reads. The reader is how a vanished client is noticed
during a statement. It sets a flag that the commit checks just before it writes its catalog entry.

The first version had a flaw, found by reading and not by a test: COPY's input is read by a thread of the scheduler,
which could still be waiting on the connection after the statement had failed, and would have taken the client's next
query. Closing the stream now withdraws that read.

A limit on one message's size was not enough. Eight clients that each sent a 30 MB statement, within every limit, ran a
1 GB coordinator out of heap. Large messages now take turns at a third of the heap, weighted by a guess at what they grow
to. Statements that a session keeps prepared are not counted.

Prepared statements and portals live in the session and not in the protocol server, because psycopg declares a cursor in
SQL and then describes it through the protocol.

## Batches of INSERT

Drivers send `executemany` and JDBC batches as one statement for each row. Each wrote a Parquet file and an Iceberg
snapshot: 1,000 rows took 7.6 s (86c8417, `./lanternfish bench clients`, on a quiet machine) and left 1,000
files for every later scan. Now a transaction holds the rows of consecutive `INSERT ... VALUES` and writes them when
anything else needs the table, at 16 MB, or at the commit. Each statement is still evaluated at once, so its errors are
its own. The same batch then took 1.1 s (98d1479), and leaves one file. What remains is
planning and scheduling each statement, with no single hot spot in the profile.

## Streaming rows

Medians of three alternating runs of the same benchmark, as multiples of PostgreSQL's time:

| | 86c8417 | 98d1479 |
|---|---|---|
| `COPY` out | 1.13 | 0.70 |
| fetch all columns | 1.17 | 1.60 |

`COPY` out was bound by the session's one thread looking for characters to quote, so four pages are now formatted at a
time. The fetch got worse between the two commits, with no change to its code in this module. A statement with a fetch
size had begun to count as an idle cursor, whose exchanges are narrowed to 128 KB. A fetch of 1,000 rows or more with no
model call is no longer paced.

We then tried what else might help, on 432bb97 and four cores. Each figure is one run's wide fetch, as a multiple of
PostgreSQL's time, and the rows of each group took turns:

| | after the other tasks | first reads | after five warm-ups |
|---|---|---|---|
| paced, as before | 1.25, 1.33, 1.45 | | |
| not paced (kept) | 1.03, 0.94, 1.03 | 1.21, 1.14, 1.11 | 0.97, 0.97, 0.94 |
| writes of 256 KB, not 64 | | 1.08, 1.14, 1.12 | |
| writes of 16 KB | | 1.18, 1.23, 1.16 | |
| a thread that reads 20 pages ahead of the cursor | | 1.10, 0.96, 1.11 | 0.86, 0.93, 0.86 |

Pacing was the cause. We had expected the row encoder to be next, but its profile is flat, and the coordinator is busy
for about a third of a fetch: it waits while the client works through each batch. Reading ahead fills some of that wait.
It gains a tenth for some 7 MB that every idle cursor would hold, outside the memory accounts, so it stayed a sketch.

## The catalogs

`pg_catalog` is made of tables that the ordinary planner reads, and functions such as `format_type` are SQL expressions
that the binder inlines. The hardest client was asyncpg. The assumption was that it knows `float4[]`, the type of an
embedding; it looks that type up with two nested recursive queries, so the binder had to learn `WITH RECURSIVE`.

`pg_depend` and `pg_rewrite` were at first empty, like the catalogs of indexes. That was a wrong answer: views exist, and
dbt reads those two to learn which views a `DROP ... CASCADE` takes with it. A catalog may be empty only if what it
lists cannot exist here.

A view is stored as text, with the names that its tables' columns had, and finds them by position so that it follows
renames. To let unused columns be dropped, the binder reports which ones the text uses, and the view stores that. Binding
each view again at `ALTER TABLE` would store nothing, but the check must also run at the commit, on views that others
have made meanwhile. A dropped column keeps its place in the view's list, since `FROM t AS x (p, q, r)` counts columns.
The guess that positions cannot move under a view was wrong twice: by a concurrent drop, and in an external table.

Imitating dbt's statements passed, but the real dbt-core found a wrong answer: it writes every name with the database,
and `to_regclass` gave NULL for such a name.

Running the same psql scripts on PostgreSQL found one wrong answer: `SET TIME ZONE -3` counted west where PostgreSQL
counts east.

## A lost cancel

A cancel first went only to the statement that was executing. The fault check on separate machines cancelled two `INSERT`s
during a store outage, while they were still waiting for the catalog in Parse. Nothing was executing, so the cancel was
dropped, and each later ran for nine minutes and made 385,000 calls. A cancel now belongs to the client's whole request,
from its first message until it is answered, and is checked after Parse, at Execute and at the commit (`EarlyCancelTest`).
