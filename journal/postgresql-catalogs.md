# PostgreSQL as a catalog

## The problem
An independent tester (a model), working as a new team would, could not bring tickets in from PostgreSQL. Hand-written DDL and a `COPY` pipe moved them once, and following changes needed outside code.

An Iceberg snapshot is a name that anyone can read hours later. PostgreSQL's lives only as long as a connection, and holding it delays that server's `VACUUM` and `ALTER TABLE`. Most of the design follows from that.

## When to take the snapshot
| option | outcome |
|---|---|
| When the table's name is bound, as for Iceberg | Not built. `SUBMIT`, `GRANT` and a prepared statement would each hold a transaction. A second table would be locked after the snapshot, so a `TRUNCATE` between the two would show it empty |
| When the plan is about to run | Chosen. All tables and filters are known by then |

The exporter runs at `READ COMMITTED`. It asks for the plan of each read, which takes the locks and tells whether the server would use an index, and only then exports.
`LOCK TABLE` would need a grant on the whole table, and refuses materialized views.

Readers queue behind an `ALTER TABLE` that waits for the exporter. The server cannot see that deadlock, so readers give up after 3 s. Tried with a `TRUNCATE`: our statement failed, and the `TRUNCATE` went through.

## Jobs
Holding a snapshot all night was not built: it harms the server, and dies with the coordinator. Using a job's ordinary pieces for the scan was not either, since a takeover would mix finished pieces of one snapshot
with new ones of another. So a job copies what it needs of all tables, and records the copies in one step. That costs one more write of the rows, and a coordinator's loss while copying repeats the copy.

The copies are scratch Iceberg tables in the job's folder. The first try failed, because a table's folder must be called `tables`. Among the target's files they would have needed less code, but an export and a write to a lake have no such target.

A raced job fails with 40001. Its filter may depend on its target, so the copy may lack rows that it would now read, and a follower would then skip them for ever.

## What is sent
Filters come from a list of what is known to mean the same, and are applied here again, so only a filter that drops too much could do harm. Orderings of text get `COLLATE "C"`. Equality does not, or it would lose its index.
The tests' server has no ICU, so real linguistic and nondeterministic collations were checked by hand, on PostgreSQL 15.

The recipe's `updated_at > (SELECT max(...) ...)` is a join to the planner, so each run would have read the whole table. `RemoteBounds` computes such subqueries first. Sending a join's bounds at run time would not help a job, which copies before it joins.

A table is divided by ranges of `ctid`, which need no key and no statistics. A table with one unreadable column, often a `tsvector`, can still be read without it.
pgjdbc allocates a whole row before we see its length, and a node exits when its heap is full, so the server checks each row's length.

## Speed
`./lanternfish bench postgres` loads 2 million tickets, with the server, two workers and a coordinator on four cores. The machine's other load was heavy and changing, so only ratios within a row count. Medians of two or three runs:

| code | text pipe | binary pipe | catalog | against binary |
|---|--:|--:|--:|--:|
| first | 16.0 s | 5.0 s | 2.9 s | 1.7 |
| first, under a profiler | 18.6 s | 7.6 s | 4.5 s | 1.7 |
| text blocks sized before they are filled | 19.5 s | 8.1 s | 4.0 s | 2.0 |

In a worker's profile, Zstandard had 126 samples, decoding 64, of which 52 were filling and growing text blocks, and the socket 6. Both ways compress the same rows, so that bounds the ratio on four cores.
The gain from sizing the blocks is within the noise of these runs.

A look-up by key took 0.1 s. It opens three connections: to describe, to export and to read. A pool was not built.
