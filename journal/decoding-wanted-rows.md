# Decoding only the wanted rows

**Problem.** Warm ticket scans should take 0.8 of DuckDB's time, and TPC-H 1.5 times. Trino's decoders copy each text twice, and decode all the rows between two that a filter keeps.
We had [turned down](page-indexes.md#the-reader) decoders of our own, since other engines' files need every encoding.

**Decision.** `FlatDecoder` reads only what we write most: plain or dictionary pages without NULLs, of texts, numbers and times. Any value of such a page can be found by its position, so it takes the filter's rows and decodes no others.
Other files, lists, columns with NULLs and texts that stay dictionary codes keep Trino's decoders. The last of those [came later](short-queues.md#narrow-scans).

## What it gained

Times DuckDB's time, in three alternating runs on eight cores each of an idle machine, with every answer compared. The host was busy during the first run of 89e2057c. [The method](../docs/internals/sql-benchmarks.md) has the commands.

| | 89e2057c | With the decoders |
|---|---|---|
| TPC-H at scale 3 | 1.67, 1.62, 1.57 | 1.46, 1.55, 1.51 |
| Three searches of text | 1.06, 1.01, 1.03 | 0.92, 0.91, 0.91 |
| Five narrow scans | 1.49, 1.31, 1.32 | 1.32, 1.19, 1.29 |

The decoders for texts and for numbers were not timed apart. The searches read only texts, and TPC-H mostly numbers.

## What stands in the way

This is a profile of TPC-H at scale 2, on a busy machine, with the decoder for texts and before the one for numbers. The worker had 45,500 samples.

| Part | Share | Judgement |
|---|--:|---|
| zstd | 19% | DuckDB pays the same. A lighter codec would help both, and cost bytes on S3 |
| Trino's decoding of numbers and codes | 7% | Now ours, for numbers |
| Compilers; collection | 9%; 5% | |
| Links, though both ends are on one worker | 6% | Passing pages by reference would gain a cluster almost nothing. Not built |
| Numerics to bytes and back | 3% | A [layout of longs](numeric-layout.md) would touch every codec and comparator for this. Not built |
| Sums of numerics | 3% | Query 1 still takes 2.4 times DuckDB's time |
| Building joins' tables | 0.9% | See below |

**A wrong guess.** One thread builds a join's table, and we took that for the reason why large joins leave cores idle. But indexing was only 0.4% of the samples, so a parallel build could gain about 2% of the time on eight cores. It was not built.
A fifth of the build went on finding the widest row, which is now one pass over the offsets.

The slowest queries are now 2 and 18, at about 3 times. Query 18 and the scan `customers` (1.7) send millions of groups through an exchange.
The other narrow scans use about DuckDB's CPU, but last only 40 to 130 ms, and take up to 28 ms longer than its. We did not trace that wait.
