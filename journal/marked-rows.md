# Changing a few rows of a large table

An `UPDATE` of 20 scattered rows among 5 million rewrote 20 files: 5 to 7 s on two cores, and more as files grow to 128 MB.

| option | why not |
|---|---|
| Smaller files | The cost still grows with the table, until there are 20 files, and scans make more requests |
| Copy the untouched row groups as bytes | It still copies every file: up to 2.5 GB |
| Deletion vectors | They need Iceberg format 3, which fewer engines read, and every table would need an upgrade |
| Equality deletes | No table has a key, and every scan would pay for a join |
| **Position delete files, one for each data file** | chosen |

Only the last was built. With one delete file at most, which is replaced and never added to, a data file and its deletes are one thing.
Marking a file then counts as replacing it, so the commit checks did not change. Two updates of different rows in one file still conflict.
Merging their marks would be right for blind deletes, and was left out.

A split carries its delete file's name, and a piece's identity is a hash of its splits, so jobs and materialized views needed nothing.

The same `UPDATE` now takes 0.6 s. It was not timed on a larger table, but it writes 20 delete files and 20 rows whatever the size.

## What needed work

- A delete file holds its data file's absolute location. A restore that only copied it would bring the rows back, silently. It writes each again.
- Small files were chained into one split for a rewrite, and the chain dropped their deletes.
- The collector and the backup read only data manifests.
- Iceberg 1.12 asks for a place for deletion vectors even when there are none.

## What it costs

A deleted row's bytes used to be gone in a day. Now they stay until the file is rewritten, which `VACUUM` does. Rewriting in the background was weighed
and not built: it would conflict with users' jobs, and make materialized views compute their rows again, at times that nobody chose.

`MarkedRowsTest` races three transactions against a set, with a collection after each round. With marks left out of the conflict check, both of its seeds fail.
