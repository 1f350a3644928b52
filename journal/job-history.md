# A catalog that does not fill with jobs

**Problem.** Each `SUBMIT` copied the whole catalog, and a committed job stayed in it until it was dropped. So the copies grew with the square of the jobs: 1,436 three-row jobs left 2,066 MB.
With 1,050 tables on S3, a restarted coordinator took 48 s to list one table's columns, since it read every table's metadata.

## Bookmarks

A bookmark now leaves out other jobs, and the relations that its job cannot reach by name, through a view or through an overload. A job that reads a built-in table, or has lost a race, keeps all relations.
Kinds of key that nobody has listed are kept, so a new kind costs space and never a job.

Jobs can share a version, and the collector and backups ask for a version and not for a job. So each job writes a file of its own, and a reader takes the union. Merging into one file would race between coordinators.

The same 1,436 jobs, on a coordinator in memory, now leave 1.3 MB. A first try left 483 MB: the records of statements wait in the catalog for the audit, and that coordinator never writes its audit. They are now left out too.

## History

| Where | Judgement |
|---|---|
| A short receipt in the catalog | Still grows for ever, on every node |
| An Iceberg table | A look-up is a query, and `SUBMIT` must check the name inside its commit |
| A file for each job | Its deletion by `DROP JOB` would not be atomic with the catalog, nor with a backup's version of it |
| **64 files by a hash of the name, which the catalog names** | Built. One read finds a name, and a move is one commit |

A statement about a job in the history sees it put back into the catalog, so the statements have no second form. `DROP JOB` and a change of owner are noted beside the file's name, and folded in when the file is next written.
Moving 1,236 of those jobs took the catalog from 4.0 MB to 1.9 MB. Failed and cancelled jobs stay, since they can be resumed.

## Columns

They are a key of their own, written when they change. In the table's entry they would have been part of every commit's log entry. An earlier release's tables get theirs among the last steps of the upgrade, and are read from their metadata until then.
