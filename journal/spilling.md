# Spilling, and the hash tables under it

## The problem

Operators share a fixed pool of threads and may not block. Memory is never waited for: a request is
granted or refused. So each operator needs a way to finish in its guaranteed megabyte, and to stop
every few milliseconds while it merges gigabytes, or a cancel would go unheard.

All of them are written as lazy streams of pages in which an empty page is a pause. Recursion over
spilled partitions is then plain concatenation of streams, and not a state machine.

## What spills, and how

| Operator | When memory is refused | Why not the usual way |
|---|---|---|
| Aggregation | The table freezes. Rows of groups it has are still added, and other rows go to 16 files by hash. | Writing out partial states needs every aggregate to have one, and `array_agg` and percentiles gain nothing from that. |
| DISTINCT, ordered and collecting aggregates | Their rows always go through a sorter, keyed by group. | A frozen table does not stop a group's set or list from growing. One sorter serves all three, and percentiles keep only the wanted ranks. |
| Join | Both sides go to 16 files. A file that still does not fit is split again, twice at most. After that the right rows are loaded a part at a time, with one byte for each left row to carry its outcome. | Splitting alone never ends when the rows share a key, or when there is no key. |
| Window | The sorted rows are cut into chunks, which go to files of 256. Each chunk leaves in memory where its partitions and peers start. A frame reads chunks back through a 16 MB cache. | Streaming operators for `row_number`, `lag` and running sums would avoid the second write, but `sum(x) OVER ()` and `ntile` need the partition's end first. One store with access by row number serves every function and frame. |
| Sort | The runs in memory merge into a file, and 16 files of a generation into one. | Without generations, a megabyte of memory and 10 GB of rows would need 10,000 open files. |

The tests run each operator in a pool of one byte, against a row-at-a-time reference. They found one
fault: a page of an aggregate's results asked the pool for its memory, so `count(DISTINCT x)` failed
with 53200 in exactly the state in which its input had spilled. Up to 16 MB of results is now recorded
without asking. Real queries on 1 GB workers showed the other half of it: a sorter that had spilled
kept its last runs in memory while `string_agg` wanted room for their results. It now spills those too.

A window's partition at first had to fit in memory, since a frame can reach any of its rows. But every edge of a frame
moves only forward, so reading back is sequential. One partition of 50 million rows on a 1 GB worker took 10 s for
`sum(id) OVER ()`, 17 s for `lag`, 24 s for a running sum, 29 s for `row_number` in another order and 37 s for a sum of
the last 100 rows (one run each, five cores of a busy machine).

## Keys

Every key column becomes one long. Integers stand for themselves, strings under eight bytes and small
numerics are packed, and other values are numbered in a side table. NULL and those numbers live in a
reserved range, and a real integer that falls into that range is numbered too. One table of longs then
serves every combination of types.

## Speed

The first profile of TPC-H at scale 10 had the wait for a hash slot as its largest item outside
Parquet. Three changes followed.

- **A join on one integer column uses a bitmap with ranks** when the keys lie within 128 times their
  count (eca3929). The right side is only copied as it arrives, and the index is chosen once all of it
  is known. 15 million order keys take 15 MB, where the hash table's slots took 256 MB.
- **A partial aggregation gives up** for a while when it keeps over 60% of its rows, and the final
  table reads a stride of slots ahead so that cache misses overlap. Together they took the count of 20
  million tickets by customer from 6.0 to 3.2 s of CPU.
- **Keys from small dictionaries are looked up once for each combination in a page.** Grouping by
  status and category went from 570 to 260 ms of CPU.

Those CPU figures are the best of a few runs on a busy machine. Wall times there were useless: the
same DuckDB query took from 0.4 to 1.4 s.

On an idle machine (eight cores, medians of three alternating runs), from before these changes
(001a575) to after (a51a071). Huge pages, the LIKE search and other work on the scan fall between the
two as well, and the later commit had one more warm-up run for the ticket queries.

| Query | Before, ms | After, ms |
|---|---|---|
| Tickets by status and category | 244 | 120 |
| Tickets by customer | 935 | 626 |
| `LIKE '%refund%'` | 2,733 | 2,388 |
| TPC-H 1 | 1,667 | 1,543 |
| TPC-H 3 | 1,473 | 1,038 |
| TPC-H 18 | 3,591 | 2,632 |

A merge first compared rows through their blocks, with a removal and an insertion in the heap for each
row. It now compares one long for each key and sifts in place. A median of 20 million values, which
sorts on one thread, went from 25 to 15 s of CPU (one run each, on a busy machine). That is still slow;
selection instead of a sort was not tried.

## Splits

A split was one row group. On 80 workers over MinIO, a `count(*)` with a filter on `status` over two
billion short rows took 29 s. Row groups are dealt out one at a time, so nearly every split was the
first of its file on its worker and paid for the footer as well as its own few kilobytes. That cause
was reasoned from the code and not measured. Narrow scans now join up to 16 row groups into a split.
Scans of text do not, since the end of a model job is only as even as its splits are small.
