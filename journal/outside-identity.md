# Other systems' tables that change under a statement

## The problem
An independent tester (a model) changed tables in PostgreSQL and in a lake while we read or wrote them, and lost rows in four ways: Z2500, Z2501, Z2503 and Z2505.
A PostgreSQL snapshot fixes rows, but not names, partitions or a table's file. An Iceberg table keeps its UUID through `CREATE OR REPLACE`.

## PostgreSQL
| what can change | option | outcome |
|---|---|---|
| The table that a name means | Lock its schema | There is no such lock for a reader |
| | Filter on `tableoid` | Not built: the new table would give no rows, which is the bug |
| | Compare `regclass` with the OID while the query runs | Not built: a plan whose partitions are all pruned may drop the test |
| | The same, as a constant that fails to cast while the query is planned | Chosen. It needs no further request |
| Its partitions | List them in each reader's query | Not built: the exporter's locks and page counts would be of another set |
| | List them before and after the export, until they agree | Chosen. Every read is now held to those members, by `tableoid` or `ONLY`. Before, only divided scans were |
| Tables that a view's or a policy's function reads | Keep each reader's transaction | Not built: it holds more connections, and leaves the gap before the first read |
| | Read in one part | Not built: the same gap |
| | Ask `pg_locks` what the reader touched, and compare each table's row at the snapshot with its present file, name and parent | Chosen |

That last check runs after a part's last row, which is too late for a cursor that has shown hidden rows. Running the query for one row first takes the locks, but can double a view's cost.
So a reader does that only if some table's row in `pg_class` has a recent `xmax`. A `TRUNCATE` that starts after that look, and ends before the function first reads its table, still fails the statement, but only at the end of the part.
The check can also refuse a read that was right, as after `VACUUM FULL` of such a table.

A read costs one or two more catalog queries for each table, and a view or a policy three more for each part. A partitioned table can no longer be read by an index-only scan. A tester's counts of one took two to three times as long, in two noisy timings.

`PostgresSnapshotTest` runs eight kinds of change before each of our queries in turn, through a relay. Six failed before the fixes. Two of those nobody had shown: a filled table that is attached or made to inherit (Z3160).

## Iceberg
Files are committed only if each written field is still there in its type or a legal promotion, and the partition spec is equal. A plain `DROP COLUMN` passes.
A drop together with an addition fails, since the metadata cannot tell it from a replacement that renamed the column. That refuses some harmless pairs of changes.

## REPEATABLE READ
A transaction keeps each lake table as it first loaded it. For PostgreSQL, refusing a second read would have broken transactions that were right. So the transaction keeps one more connection, which imports the first statement's snapshot and holds no lock.
Later statements import that, lock their tables, and run the check above, since those locks come after the snapshot. The snapshot is of the first read of that catalog or table, and not of the transaction's first statement: the systems share no clock.
