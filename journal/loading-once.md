# Loading each file once

A schedule of `INSERT ... SELECT * FROM read_json('/drop/*.jsonl')` turned one file of 100 rows into 900 rows in nine minutes. `only_new` needs a record of loaded
files that commits with the rows, and that can hold a hundred thousand of them.

## Where the record lives

Only the last option was built. The others were rejected by reasoning.

| option | fault |
|---|---|
| a catalog key for each file, or one list | every coordinator holds the catalog, and a value may take 16 MB |
| a time or a greatest name | loses a file that arrives late |
| a property of the Iceberg table | every commit rewrites it, and merging two writers must learn of it |
| a hidden table | a second Iceberg commit for each load, and a query to bind a statement |
| **a short list of segments in the catalog, and the segments among the table's files** | collection and backup must each know of it |

A load writes one segment. When eight are due, it also merges them. In `LoadRecordTest`, 1,000 commits of 100 files each never had more than 14 segments, and wrote
4.6 times the final record's bytes. Rewriting one list would have written 500 times.

The commit checks, on the newest catalog, that the record still says of each file what it said when the file was chosen. So writers of different files do not conflict.
A loser outside `BEGIN` runs again. A job moves to a later snapshot, as after any lost race, and chooses its files again. A raced job that would leave contested changes out fails
instead, since their files would count as loaded.

On a busy machine with two workers, 99,990 local files of one row loaded in 74 s, and their segment took 13.7 MB. A run with nothing new then took 1.6 s, and one with 20 new files
took 1.5 s and wrote a segment of 3.6 kB. Each is one run.

A file is unchanged if its tag is. On a disk `chmod` moves the tag, so there a digest decides, or size and time for a load too large to have digests. A large local file that is
rewritten with the same size and a forged time is missed.

## Columns without files

[Columns by name](columns-by-name.md) supersedes this section, and the finding of an array without `records` in the next.

Columns come from the files, and most ticks have none. We first meant to sample an old file, but users delete those. Skipping the statement is wrong for a `UNION` with another source.
And small JSON files differ in their keys: `SELECT *` would have put `body` into `subject` on a day when no ticket had a subject.

So the record also keeps the columns of the table's last 16 patterns, taking patterns that differ only in a date for one. Before the first file, the target's columns stand in. If the statement
still does not bind, and has no row to read, it writes nothing.

The record keeps their types too. At first each load guessed anew, so a day whose only subject looked like a date stored a date (Z921). Now a guess may only widen the earlier type.
Taking the types of the target's columns would cover the first load too, but a statement may put any key in any column.

## Two shapes of JSON

**A late key.** Columns must be known before the scan, so the coordinator skims on after the sample, parsing only keys: 256 MB for a query and 4 GB for a load, with a charge for each file opened.
With the skim, `LIMIT 1` on 550 MB of local files took 0.5 to 0.7 s. Skimming everything would make `LIMIT 10` read a whole export. A key beyond that still fails a scan of all columns, and no longer fails others.

**An object around an array.** Such an object has always been one row, which queries take apart with `jsonb_array_elements`. So it is unwrapped unasked only where it is too large
to be a row and used to fail. If it has a second array of objects, `records` must choose.
A load remembers the array. We first forgot that, and the next, smaller export would have loaded as one row of NULLs. For the same reason, files that share no column with earlier ones do not inherit theirs.

[Later loads of a pattern](later-loads.md) has since replaced the limit of 16 patterns, the rule for large files, and how a raced job chooses its files.
