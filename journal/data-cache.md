# Scanning a narrow column of a large table

Workers now also [serve their caches to each other](one-home-for-each-byte.md).

Counting the open tickets among 2 billion took 16 to 20 s on 80 workers. The four MinIO nodes were 75% busy and the workers 6%.
The bytes are few: `status` is 12 kB in a row group of 5 MB. The cost was one request for each row group, and one for each footer.

## Fewer requests

| option | why not |
|---|---|
| Merge ranges across row groups | It reads the text between them, 400 times the bytes |
| Row groups of a million rows | A look-up decodes a whole row group's key, and small tables lose their parallelism |
| **Put the narrow chunks of up to 16 row groups side by side** | chosen |

Parquet gives every chunk its own offset, so the format allows this. Readers assign a row group to a split by where its first
column starts, so that column stays in place. A split's rows are estimated from its length, so at most an eighth of a row group moves.
`FileLayoutTest` reads one column of five row groups in one request, and has DuckDB and pyarrow read the file.

Trino's column writers are not public. Its writer is therefore used to encode one row group in memory, and we place the chunks.

## The cache

| unit | why not |
|---|---|
| A sparse file for each data file | Eviction by file throws the hot narrow columns out with the text |
| Fixed blocks of 1 MB | A 12 kB chunk would cost a megabyte of reading, or blocks would be partly present |
| The range that was requested | Ranges are merged, so they depend on the query's columns |
| **A column chunk, in parts of 2 MB** | chosen: the same for every query |

Only the last was built. The index and a CRC of each copy are in memory. So a copy is never trusted, files without checksums
of their own can be cached, and a restart erases everything. The price is a cold start. Bytes are kept only after the file's own
checksums have passed, or a bit flipped on the way would stay for a day.

A full cache writes a chunk only at its second miss. Caffeine alone would keep the right chunks, but would first write every byte of a night's job to the disk.

A wrong guess: the cache was for workers only. Its first test found it empty, since the coordinator reads small tables itself.

## Which worker

Rendezvous hashing of the worker's name and the file's needs no state, and all coordinators agree. Workers that run out steal from the
far end of the longest queue, so the same few files are shared each time. In `SplitQueueTest`, over 90% of 4,000 files go to the same worker
again after one of 80 has left. The choice of workers for a small scan stays random: a hot small table would otherwise load one worker.
