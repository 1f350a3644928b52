# A text index with postings of our own

**Problem.** A search by keywords read all the text, with no stems and no ranking. `ILIKE` took 9.5 s of CPU on 10 million tickets.

## How it works

A data file's index is one [derived file](../docs/internals/indexes.md). It has a segment for each 64 MB that its build held: a sorted dictionary in blocks of 32 KB, each word's rows and positions, and each text's length.
Every part is compressed and has a checksum, and nodes cache the parts in a tenth of their heap. For a score, the coordinator first counts the query's words in every file's dictionary, and has the other files scanned.

## Lucene's segments, or our postings

Either way an index is one file beside each data file, so that it needs no commit and is collected and erased with its rows. Both use Lucene's tokenizer and Snowball's stemmer.
The prototype, `LuceneSegmentsBench`, is in the commit "Compare a Lucene segment with our postings, in a prototype", and was removed in the next. It indexed 250,000 tickets (62 MB) on one thread of an overloaded machine.
Lucene's compound file was read in cached blocks of 32 KB, and its small files counted as one request.

| | Ours | Lucene 10.6 |
|---|--:|--:|
| Size, of the raw text | 34.0% | 37.4% |
| Build, best of three, CPU | 6.6 s | 10.5 s |
| A rare word: cold requests and bytes; warm CPU | 5, 76 kB; 0.05 ms | 9, 262 kB; 0.20 ms |
| A phrase of common words | 23, 843 kB; 5.6 ms | 37, 1,179 kB; 3.2 ms |
| The best 20 for five words | 29, 838 kB; 1.9 ms | 29, 917 kB; 0.9 ms |

Lucene is twice as quick on common words once it is warm, and much of its build is stemming every word again, which a cache would spare. We kept ours for other reasons:

- It knows which bytes a query needs before it reads them, so it can fetch them side by side. That was added after this table.
- Each part that is fetched has a checksum. Lucene checks only whole files, so damage could give other rows.
- Lucene keeps a text's length in one lossy byte, and counts deleted rows in its statistics. Our scores must be the same with and without a file's index.

The price is about 1,000 lines.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| When is a new file indexed? | After its commit, by workers, at the leader's request. A merge indexes its output before it commits | In the writer, postings would count against its memory and so shrink its files, and each commit of a feed would wait for one more request |
| How does a plan know of the index? | A table's `ScanSource` lists its indexes | A planner's mark is lost when a strategy plans again, and would change a job's hashes |
| Is the text searched again? | No. The scan adds a column that says that the index chose the row | A count of a common word would cost as much as a scan |
| Whose statistics make a score? | The whole table's live rows, counted for each statement | Counts for each file would make a score depend on merges |
| The score of a NULL text | 0 | NULL sorts first under `DESC`, so the best 20 would be NULLs |
| A prefix in `english` | It is compared with words and with stems. A word is also indexed as written if one of its prefixes would miss its stem | With stems alone, `runni*` missed `running`, as an independent tester (a model) found. This adds two points to the size, where indexing every word twice would double it |

A prefix's words are merged into one list, which is cached. If a query's prefixes would list more than 2 MB in a segment, that file is scanned.

## Measurements

`bench words` ran one coordinator and one worker of 6 GB on MinIO, through JDBC, with the result cache off. Tickets average 250 bytes. Their words follow each other as in two public sets of support messages (BANKING77 and MultiDoGO).
All runs were on eight cores that other work shared, with a load of 30 to 190 on the machine's 32, so the times are upper bounds. Each size ran twice, and only the last run on 10 million had the final code. CPU time includes the JIT compiler's.

| Medians | 2 million | PostgreSQL 17, 2 million | 10 million |
|---|--:|--:|--:|
| Build | 11.8 s, and 38.5 s beside a compilation | 117 s | 73, 95 s |
| Its CPU time | 77 s, 99 s | | 304, 381 s |
| Size, of the raw text | 34.1% | | 33.8, 35.8% |
| A rare word, `LIMIT 100` | 135, 107 ms | 1 ms | 443, 163 ms |
| A rare phrase | 64, 53 ms | 10 ms | 269, 67 ms |
| The best 20 | 127, 119 ms | 332 ms | 160, 90 ms |
| `ILIKE` for a rare word | 659, 1,425 ms | | 1,536, 2,818 ms |
| The first query after all nodes restart | 2.0, 2.5 s | | 3.4, 1.7 s |
| A feed's commit, without and with the index | 92 and 118 ms; 291 and 168 ms | | 81 and 73 ms |

PostgreSQL's build is a stored `tsvector` and its GIN index. It ranks by `ts_rank`, and drops stop words, which spares it the longest lists. DuckDB's extension was not at hand, so it was not timed.

**What stands in the way.** A warm search spends over half of its worker's time in decompressing the table's pages, one for each row that it returns. The look-up itself takes 0.05 ms for a file.
So ranking reads a split's best rows in rounds of 1, 2, 4 and so on. That cut the rows read for the best 20 from 160 to about 45, on eight files, and a cold query's requests from 476 to 186. Only the second runs have this change.
Smaller pages for indexed columns were not tried.

**Two billion tickets, extrapolated** from the run on 10 million: 180 GB of index, and about 20 hours of one such core to build it. At most 32 files are built at once, so that is over half an hour on any cluster.
At 128 MB a file there are about 1,400 files, and every search looks into each. That is some 10,000 requests when cold, and for a score the coordinator makes as many again.
Warm, the best 20 for common words would take about 15 s of CPU, or half a second on 32 cores, if the workers' caches hold those words' lists. One dictionary for many files would be the next step.
