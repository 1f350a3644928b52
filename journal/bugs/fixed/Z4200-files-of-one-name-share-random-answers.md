# Z4200. In a materialized view, files of one name share their random answers
Status: fixed
Found by: an independent tester (a model), on the core
Test: `RandomAnswersOfViewsTest.filesOfOneNameShareNoAnswerAsTheyComeAndGo`, `EarlierAnswersTest`

A view over 20 files named `customer=N/part-0.parquet` had 5 distinct answers for 100 rows. Other engines' Iceberg tables did the same if their files' names repeated.

**Cause.** The key of a random answer had the row's text, its position and the last part of its file's path. [Z2650](Z2650-files-of-one-name-share-draws.md) had left it so, to spare views a second bill.
CSV, JSON and other jobs key by the whole path, samples and proxies do since Z2650, and our own tables' names are unique.

**Fix.** The key has the whole path of every outside file, whether or not it has a namesake yet.
A view from 0.4.0 records, at its next refresh, the files that keep their former keys (`RandomAnswerKeys`). The list commits with the view, and never grows.
0.4.0 did not record what it read, so the list takes each file that has no namesake or is no newer than the view's rows, and every file of a job that 0.4.0 started.
A file with a namesake leaves it when it is rewritten, and a refresh under `model_cache = 'off'` empties it.

**Measured** on a store of 0.4.0, with views over Parquet files of equal and of distinct names, over a lake, and in an unfinished job: the first refresh bought no stored answer again, each new file got its own answers, and `'off'` mended the spoiled views.

**What it cost.**
- Answers that 0.4.0 shared stay shared until a refresh under `'off'`. So can those of a namesake that came between its last refresh and the next one, if it is in a lake or has an older time, since nothing then tells it from a file that was paid for. The [data checks](../../../releases/0.5.0.md#materialized-views) find both.
- Rows of a file that moves to another folder are asked about again. So, once, are those of a namesake that was rewritten since 0.4.0 read it, or that only a failed refresh or a dropped view of 0.4.0 had read.
- An older view keeps about 20 bytes for each listed file in the catalog. One over a lake is refreshed in full once, with no calls.

**Considered, not run.**
- Paths only while a name repeats, as in samples: the first namesake would replace every answer, and 0.4.0's views over namesakes with different texts, which are right, would pay in full.
- Numbering the rows that share a key: a file that comes or goes would pass answers from row to row.
- Paths only for new views: older ones would go on spoiling new files.
