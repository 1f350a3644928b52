# Memory: admit a minimum, and never wait for more

Hundreds of statements share a worker of 1 GB. Any of them may stop for hours, behind a stalled gateway or an idle
client. If an operator may wait for memory while it holds some, such statements deadlock a node.

## The scheme

A task is admitted with what all its operators need to make progress, and is refused anything more that is not free.
Across nodes the same trap returns: one statement is admitted here and waits there, and another the other way round.
Admitting node by node in a fixed order would cost a round trip each, 80 in all. So the coordinator asks all at once and
gives everything back if one refuses. Taking memory back from running operators, as Trino does, was not built: each
operator spills when its own request is refused.

Three workers of 1 GB were given 300 statements at once, a mix of joins, sorts, windows, aggregations and model calls.
All finished in 38 s, each plain one with the row count or total that it gave alone, and the largest worker peaked at
907 MB resident.

## What the scheme missed

**Rows that grow.** I took a page to be about 1 MB, because readers make it so. The test for 100 KB texts killed its
worker while it was still making its data: `repeat('x', 100000)` over a scanned page of short rows is hundreds of
megabytes. Judging by the output would not catch `length(repeat(...))`. So expressions with such functions now run in
slices, sized by what the thread allocated for the last one (a8ac3c9). The list of functions is fixed, and a first row
of hundreds of megabytes is still not caught.

**Idle cursors.** A scan's minimum includes its Parquet reader, up to 16 MB. Nothing deadlocked in theory, since each
admitted statement could go on. But it went on only if its client asked. The 49th idle cursor on three workers never
started, and `count(*)` queued behind it.

| Option | Verdict |
|---|---|
| Time out idle cursors | It breaks clients that are doing nothing wrong. Not built |
| A separate share for cursors | The 49th still waits, only sooner. Not built |
| Close the reader, and skip to the same row later | Chosen (1efedf0) |

With parking, 200 cursors opened, a plain aggregate beside them took 0.7 s, and 20 of them then read 30,000 rows each.
A scan parks only while others are being refused, since it must skip through its split again. It is the one thing that
waits for memory, so one parked scan at a time may overdraw the pool.

The next limit is the coordinator, where those 200 cursors held 200 MB of 261.
