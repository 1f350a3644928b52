# Z3004. A write into thousands of partitions ends its coordinator
Status: fixed
Found by: an independent tester (a model), on large writes
Test: `SmallHeapTest.itFits`

A first load of 35,040 rows of 62 columns into 17,520 hourly partitions ran a coordinator of 1,200 MB out of memory. As a job, it ended each coordinator in turn. There were two causes.

- `TableSink.flush` kept each finished file's Parquet writer, about 70 kB, until it had written them all. A histogram of the heap showed that. An earlier attempt had missed it, having assumed that only workers write.
- The commit decoded all the files' descriptions at once, at about 400 bytes a column. It now adds them over several versions, 20 MB at a time.

The tester's statement now commits, with at most 155 MB of heap in use in samples taken every 3 s. The descriptions still grow with the files, so they claim their heap, and a larger write fails with 53200.
So does what must still decode all its files, if they do not fit: an upsert's check for conflicts, a `DELETE` from all of them, or a write to a lake.

The test's case `MANY_WRITTEN_FILES` was an expected failure before. `MANY_PARTITIONS` was written with the fix, and not seen to fail. No tester has tried the fix.
A job is still taken over however often it has lost its coordinator: a count would fail sound jobs on a cluster that is often restarted.
