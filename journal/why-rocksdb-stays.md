# Why RocksDB stays

RocksDB is 31 of the package's 146 MB of jars. Its only use is `OldIndex`, 70 lines that read a worker's old directory once. We wanted to drop it, if every earlier store opened whole without it.

They do not. In 0.1.0 a worker kept whole answers in RocksDB, and dropped from its uploads whatever passed 16 MB between two of them: [67,595 of 200,000 vectors](answers-read-through.md#the-problem) in one run.
Those paid answers are only on that worker's disk. 0.2.0 and 0.3.0 copied each to the store when it was next used, and 0.4.0 was the first to move them all. So a cluster that comes straight from 0.3.0 or earlier can still need the migration.

The upgrade tests would not show the loss. Their four archives hold a store and no RocksDB file. Only `AnswerStoreTest.anAnswerThatVersionOneKeptOnlyOnDiskIsFoundAndStored` covers it. This was settled by reading, and no build without RocksDB was run.

| Option | Why not |
|---|---|
| Drop the migration | Paid answers are lost silently. They expire only with their model's `cache_ttl`, which a user can set to years |
| Ship it as a separate download | A worker without it must refuse to start, or lose the answers. Nothing is published yet from which to download it |
| Read the files with code of our own | It would replace a well-kept library with a reader of its table format and compression, for one use |
| Require a stop at 0.4.0 or 0.5.0 | It narrows the promise that any release opens any earlier one's data |

The last is the way to drop it, once upgrades straight from 0.3.0 are no longer promised. The library is loaded only if the old directory exists, so it costs disk space and no memory.
