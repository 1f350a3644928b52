# A vector index that only proposes rows

**Problem.** An exact search reads every vector, 1.5 GB for a million of 384 numbers, and near-duplicates try every pair. [The figures](earlier-benchmarks.md#the-vector-index) have the result.
All times here are single runs on eight cores of an overloaded machine.

## How it works

An index's root is its `Codebook`: up to 1,024 centroids and a `Calibration`, from a sample of 48 vectors for each. Its companions are `Codes`: one bit for each number and 16 bytes more for each row, sorted by list.
`TableSink` writes those.

`IndexStrategy` computes the sought vector, and marks the sort key with `via_index`. `IndexedSearch` then reads each file in rounds. In each, `Candidates` gives the rows whose estimate,
plus some standard errors, beats the task's k-th best exact distance so far. Only those rows' pages are read, and they pass through the plan's own filter and top-k.

Half of the allowed misses go to the codes, whose error is known in theory. Half go to skipped lists, by the calibration. No list is skipped under a filter, in a file with marked rows,
or for a query that is further from the centroids than any in the calibration.

A join takes only the codebook from the store. Its drivers encode the held rows together (`HeldCodes`), and each left row is one search of those (`IndexedPairs`).
If they do not fit in memory or in 1 GB, they are held a part at a time, and all drivers share each pass (`SharedPasses`).

## Where it plugs in

| Option | Judgement |
|---|---|
| Choose a fixed number of candidates, then filter | Not built. A filter or a delete leaves the result short |
| A graph | Not built. Each step is a round trip to the store |
| **The scan reads in rounds, against the k-th best row that it has put out** | The plan above is unchanged, so distances, filters, ties and NULLs need no second implementation. A file without codes is just read whole |

Codes lie beside each data file, and are found by name. In a commit they would have had to follow every rebase and conflict rule. The price is a request for each file on a cold node.
Centroids are means of rows, and can be a single row, so erasure must learn them again. Proxies and the files of views and jobs are not in the registry: they live by models and jobs, and not by data files.

Lucene's quantiser was not used, or timed. Its kernels take one code at a time as bytes. Ours keeps a list's codes word by word, and is one plain loop.

## How far to look

A fixed number of lists holds for one k and no threshold. We calibrate instead, for each distance, how much further a neighbour's centroid is than the query's own.

**A wrong guess.** We took that to cover filters too, since a filter only makes the k-th distance larger. A join that kept 3 topics of 30 then found 0.947 where 0.95 was asked.
The neighbours that such a filter leaves are just those that are unusually near for their list. Now no list is skipped under a filter. That costs a search little (0.068 s against 0.063 s), but leaves a filtered join quadratic.

The result is cautious: asked for 0.5, searches of real embeddings found 0.95. Each neighbour is given the chance that only the k-th needs. Tightening that was not tried.

## Speed

| Change | Before | After |
|---|--:|--:|
| Near-duplicates among a million: all drivers share a spilled join | Stopped after 300 s, on one core | 79 s |
| The same: only the lists within reach go on the heap | 79 s; 473 s of the worker's CPU | 70 s; 372 s |
| Search: one split for each file | median 0.080 s | 0.063 s, which is within this machine's noise |

A join's table holds at most 1 GB, of doubles, so a million vectors take several passes, and each places the left rows in their lists again. That and the codes' loop are most of its profile.
Holding floats, or reading the stored codes, would remove the first. A few rows that each search a large table still read all of it.
