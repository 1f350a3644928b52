# Merging files unasked

**Problem.** Each commit leaves a file. On S3, a first count of 4,860 rows in 486 files took 35 s. But `OPTIMIZE` on a timer would fail users' writes:
a transaction conflicts with whoever first removes one of its files, adds a file that may hold its keys, or, for `TRUNCATE` and the like, changes anything.

## How a write survives a merge

| Option | Judgement |
|---|---|
| Merge only while no transaction is open | Never, under a feed. It also needs a fence between asking the coordinators and committing |
| The write takes the merge back | Built first, and removed. Each merged file had its inputs listed beside it. But a merged file that someone had changed could not be taken back, so its two writers conflicted (Z664). A night's job would also have brought back a night's small files, and only if no collection had run |
| **The write is carried over by its rows' identities** | Needs only three versions: the write's base, its own and the newest. The merge is kept |

We had first dismissed the last one, because a rewritten file would become thousands of marks. That was wrong: comparing identities shows which rows the write really deleted, and only those are marked.
`RowRebase` reads the identities in the files that both sides changed, and in each side's new files of those partitions. The rows stay where the other side put them.
The write's own copies of them are dropped by writing its files again. Marking them would be cheaper, but could bring the bytes of a row back into the table after a `VACUUM` had erased it.

An upsert is judged by the keys of the rows that are new in a merged file, and not by that file's bounds. For `TRUNCATE` and the like, the catalog's entry names the last version that was no merge, so "nothing but merges has happened" takes no read.

Rows are compared only in a table that has ever been merged. Elsewhere the users chose which rows share a file, and a conflict costs no read of data. "Merged since the write began" would be too narrow: two writers that both begin after a merge would still conflict because of it.
One effect remains. An upsert that rewrites a merged file has that file's wide bounds, so more new keys of others fall within them.

`AutomaticMergeTest` plays random histories of inserts, deletions, merges and collections against a list of the committed rows. It allows a conflict only where two writers deleted the same row.

## What is left alone

A job reads its pinned files and commits as any write does. If it loses a race to a real writer, a source that has only been merged counts as unchanged, but the pieces of its target's merged files are computed again, from stored answers.
Only a job that creates a materialized view holds merges up, since that view has recorded nothing yet.
Each refresh of a view records whether its calls' arguments depend on the order of rows. A view over another view sees new identities whenever that one computes rows again.

## Which files

Files are merged with those of a similar number of rows, four or more at a time, so a row is written a logarithmic number of times. Bytes would be a poor measure: a file of ten rows is mostly footer.
Rewriting every file with a mark, as `OPTIMIZE` does, would copy 128 MB for each scattered update. So a large file waits until 1% of it is marked.

Size alone first decided what is small. But 100,000 short rows take about a megabyte, so a table of 100,000 such files would have been rewritten whole, at 6 MB a second, into files that no cache has.
Opening a file cost about 4.5 ms of CPU, and reading a row 0.3 µs. So a file of 65,536 rows is healthy whatever its size: its rows cost four times its opening.

## Where

The leader first copied the rows itself, beside its sessions and every commit. Now it sends each group of files to a worker (`MergeTask`), and only commits. A worker takes one at a time, and a failed one is tried once on another.
A query would use the workers too, but would need a user, a place among the admitted statements and a record in the audit. A commit still has at most 64 MB, so only a table with several partitions to merge uses several workers.
