# Reading only the pages of wanted rows

**Problem.** A sample of 140,000 rows read every byte of its text column, and a look-up decoded a whole row group's keys. Trino's writer makes no page indexes. Its reader takes row ranges only from a predicate,
and decodes a whole batch even for one row.

## The reader

| Option | Judgement |
|---|---|
| Give Trino's reader a made-up column index | It selects whole pages, and only before the scan starts, so a filter's result could skip nothing |
| Our own decoders | A second reader for every encoding, since other engines' files need them all |
| **Our own pages, and Trino's decoders** | The only one built. A decoder never learns that pages were left out: it is told to skip that many fewer rows |

Owning the pages also removed the class that disguised LZ4_RAW as Hadoop's LZ4, and lets plain pages reuse one buffer.

A filter's rows are known only some thousands at a time, so their pages would be fetched one after another. A sample's rows follow from their identities, so `DrawnRows` finds those of a whole row group first.
That is done in the reader because a changed plan would cost unfinished jobs their pieces.

A chunk's first three fetches are of single pages. It goes back to parts of 2 MB once a fetch skips fewer bytes than a request costs. The gap that decides this on S3 is the older one of 512 kB, and was not measured again.
Indexes and single pages pass through the same block checksums as everything else.

Pages have no bounds for texts yet, so a look-up by a text key decodes that column of its row group.

## A wrong guess

Letting all readers of a file share one request for its footer looked free. `SchedulerTest` showed that one stuck request then holds up every statement on that file. Now a reader waits only for a prefetch, and for half a second.

## Totals and best values

Replacing `count(*)` by a constant in the planner would have hidden the table from the audit log, which goes by a plan's scans. So the scheduler does it.
A table with marked rows is scanned, since an extreme may be among them.

A top-k prunes by its best values so far. That helps only if good rows come early: splits are not yet dealt in the order of their bounds.
