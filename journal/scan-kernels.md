# Scan kernels, and the limit that zstd sets

**Problem.** Ticket scans took 1.7 times DuckDB's time, and the aim was half. Profiles showed the weighing of dictionary pages, the byte search of `LIKE`, and the levels of float lists.

The aim was missed. These are milliseconds of CPU for a query, for 10 million tickets on eight cores of a very busy machine. Old and new read the same files, in one run each after 4 to 12 warm-ups,
so compilation is still in them. Each row has its own changes, but all share the new [reader](page-indexes.md) and splits taken ahead, which were not timed apart.

| Query | Change | Old | New | DuckDB |
|---|---|--:|--:|--:|
| `filter` | `min(id)` skips the column where it cannot improve | 853 | 538 | 380 |
| `group` | A page is weighed by its dictionary's longest entry | 665 | 418 | 373 |
| `months` | `extract` works once for each day's run, and gives codes | 900 | 613 | 458 |
| `search` | The Vector API, over a whole page | 10,314 | 7,480 | 9,266 |
| `search-found` | The same | 11,644 | 7,624 | 9,030 |
| `search-varied` | The same | 3,482 | 2,860 | 3,150 |
| `customers` | None | 1,916 | 1,924 | 1,372 |
| `nearest`, 100,000 vectors | Levels by the run; the query's length once | 2,802 | 1,096 | 1,963 |
| Look-up, after 20 s | Page indexes; pruning before dealing | 25.8 | 17.4 | |
| TPC-H at scale 1, all queries, two warm-ups | | 24,745 | 24,230 | 12,705 |

Distances keep their four sums, as two vectors of two doubles, so every result has the bits that it had. Sums of floats would be faster, but would need a second, exact pass.

## What is left

- **zstd on plain integers** was 44% of a profile of the narrow queries, before the changes to `filter` and `months`. Decompression is also 44% of a look-up's samples on the worker.
  Delta encoding would remove most of that, but [some engines lack it](scans-and-joins.md). A lighter codec for integers was not tried.
- **A look-up** has more samples on the coordinator than on the worker.
- **An exact search** is about a fifth each reading, widening floats to doubles, and the two dot products.
- Filters on dictionary codes were 1.4% of that profile, so they were left scalar.

## A false alarm

The benchmark stopped on unequal answers, with the old code too. DuckDB reads a table's folder, where an automatic merge had put new files beside the old. The benchmark's tables are no longer merged.
