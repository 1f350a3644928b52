# A text index with postings of our own

**Problem.** A search by keywords read all the text, with no stems and no ranking. `ILIKE` took 9.5 s of CPU on 10 million tickets.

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
| A prefix in `english` | Stems that start with it, or equal its own stem | With only its stem as the prefix, `any*` would miss `anyone` |

A prefix's words are merged into one list, which is cached. If a query's prefixes would list more than 2 MB in a segment, that file is scanned.
