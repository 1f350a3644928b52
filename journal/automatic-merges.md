# Merging files unasked

**Problem.** Each commit leaves a file. On S3, a first count of 4,860 rows in 486 files took 35 s. But `OPTIMIZE` on a timer would fail users' writes:
a transaction conflicts with whoever first removes one of its files, adds a file that may hold its keys, or, for `TRUNCATE` and the like, changes anything.

## How a write survives a merge

| Option | Judgement |
|---|---|
| Merge only while no transaction is open | Never, under a feed. It also needs a fence between asking the coordinators and committing |
| Translate the write's positions into the merged file | Keeps the merge, but a rewritten file becomes thousands of marks, and it does nothing for `TRUNCATE` or upserts |
| **The write takes the merge back** | The inputs still exist, since the write's snapshot keeps every later version. Only the merge's work is lost |

Only the last was built. A merged file has its inputs listed beside it, so `Merges` can describe the other writers' changes as if there had been no merge. Conflicts are judged on that, and only the merges
that hold a changed file are undone. Undoing all of them would let a stream of upserts, whose keys lie within every merged file's bounds, prevent any merge.
The catalog's entry names the last version that was no merge, so "nothing but merges has happened" takes no read.

A merged file that someone has changed is not taken back. Its two writers then conflict, as any two writers of one file do.

`AutomaticMergeTest` plays random histories of inserts, deletions, merges and collections against a list of the committed rows. With one deleting writer it allows no conflict at all.

## What is left alone

A job that loses a race compares the later versions of its sources with its own, so a merge is not proved harmless to it. `CREATE TABLE AS` cannot lose one, and is the night's job, so it alone does not hold merges up.
Each refresh of a view records whether its calls' arguments depend on the order of rows. A view over another view sees new identities whenever that one computes rows again.

## Which files

Files are merged with those of a similar number of rows, four or more at a time, so a row is written a logarithmic number of times. Bytes would be a poor measure: a file of ten rows is mostly footer.
Rewriting every file with a mark, as `OPTIMIZE` does, would copy 128 MB for each scattered update. So a large file waits until 1% of it is marked.

The leader copies the rows itself, on one thread. A query would use the workers, but would need a user, a place among the admitted statements and a record in the audit.
