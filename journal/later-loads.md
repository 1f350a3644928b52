# Later loads of a pattern

Three testers found twelve ways in which [`only_new`](loading-once.md) lost rows or put values in other columns. One read of the same files was right, or failed, in nearly each.
A load judged its files by their own sample, and then recorded all that its pattern had matched. `LaterLoadsTest` now divides generated files among loads, under 17 forms of filter and
samples of 1 to 6 rows, and compares the table with one read. Of its first 59 cases, 53 failed on 0.4.0. The others are controls.

## The earlier files come first

[Columns by name](columns-by-name.md) supersedes this section.

The feed is given to the reader as the statement's first file. Its columns are part of the scan, so a key beyond the sample is read, and each file's header is compared with its last one.
We did not compare with all the columns that it has ever had: one dropped last year and one added today would look like a rename. A feed of 0.4.0 has no header, so its first load is compared
with all. That can ask for `union_by_name` once where none was needed. Not comparing would have let one rename through.

Feeds moved from the catalog into the segments. Dropping the limit of 16 alone would have filled the catalog for whoever names each file by itself.
Two loads that add different columns to one feed now conflict, since `SELECT *` would give both the same place.

## Which files count as loaded

[Which files a load takes](which-files-load.md) supersedes this section.

| option | fault |
|---|---|
| refuse conditions on paths | `WHERE day < current_date` is the usual way to load finished days |
| record the files that the scan did not prune | pruning knows only comparisons with constants, so `LIKE`, a join or a `WHEN` clause would still lose files |
| record the files that gave a row | a file whose rows are all rejected would be read for ever |
| take the excluded files out of the scan | changes windows and aggregates over them, and the plans of unfinished jobs |
| **ask a second query, over the paths alone** | one more small query, for statements that have such a condition |

Only the last was built. `AdmittedFiles` follows each reading of the call up through the bound statement, and keeps of each condition what the paths decide. A file is left out only if no reading can get a row from it, so no row doubles.
The query opens no file, unless the files repeat their folder's column. If it uses a volatile function, a system table or PostgreSQL, it could disagree with the statement, so then it may leave out nothing, or the load fails.

A reading that only helps to choose, as in `day < (SELECT max(day) FROM n)`, does not count. `max(day) OVER ()` and a model's answer about the path are taken for conditions on rows.

We first assumed that such a reading never counts. Under `day = (SELECT max(day) FROM n)`, each repeat then took an older day ([Z3340](bugs/fixed/Z3340-newest-snapshot-walks-backwards.md)).
So the query is asked again, over the files that would stay new. If it lets in none, they wait for something. If it lets in any, they only lost a comparison: all that were compared,
and that pass the other conditions, are recorded. A comparison with just the `min` of a path's column is exempt, since it works forwards through a backlog.
Judging by the operator would miss `NOT EXISTS` and `ALL`, and asking until no file is let in would take a query for each snapshot. Neither was built.

**Cost.** Files that are excluded for good stay new. Each load samples them again, and they count toward the limit of 100,000. `WHERE false` no longer marks a backlog as loaded.

[A later design](files-that-count-as-loaded.md) keeps that query, and replaces the rules around it.

## Text that the statement casts

A column is text if its sample had no value, or if any load had words there. A cast then reads `01.02.2026` month first.

| option | fault |
|---|---|
| keep a date column a date | a subject whose first value looked like a date would refuse all text |
| have the reader rewrite late values | changes free text that looks like a date (Z921) |
| note in the feed that the column had dates | misses words that come first, and all feeds of 0.4.0 |
| **the planner notes which columns reach a cast, and the reader refuses a value that it would read differently** | such a load fails where it could have been right |

## Digests

A load now takes a digest of each local file that it records, before it writes. That is one more read on the coordinator, by one thread. A job keeps them for its later runs.
Counting a moved tag as a change was rejected, since `chmod` would then load files twice under `reload`. After a `chmod`, each coordinator reads a file once more, and remembers that it is unchanged.
A file with a moved tag and no digest [fails the load](bugs/fixed/Z3186-old-record-has-no-digest.md).
