# Joins with recall

**Problem.** Matching 1,000 tickets to 2,000 known issues took two million calls, as an independent tester (a model) found. Nearly all of those pairs are plainly unrelated.
A fixed shortlist has no promise: where a tenth of the matches have no likeness to their partners, no small depth finds 95%.

## The promise

Each row ranks its partners. Pairs are drawn uniformly until h pass, with h fixed beforehand. The depth is the (k + 1)th worst of their ranks, where k is the most misses that the binomial test allows in h.

Prototypes tried drawing mostly similar pairs and reweighting, which broke the promise in up to 45% of runs. Uniform pairs broke it in at most 4.9%, over 42 settings.
With 150 matches, their depths were 32 on BANKING77 (PolyAI), 227 on the US Census Bureau's index of industries, and 1.5 to 21 on four sets of products and papers from Leipzig and Wisconsin. EXPLAIN assumes 50.

A failed call is no match. Counting it as a possible one was the first plan. But the exact join drops that pair too, and one overlong ticket in 1,000, with 2,000 partners, gives twice as many failures as there are matches. The depth would then be nearly all.

## Likeness

Cells are calls as a percent of all pairs, for BANKING77's 13,071 questions against its 77 label names at 0.95, from a NumPy model of 300 runs. People's labels stand in for the model. Embeddings are all-MiniLM-L6-v2's.

| Likeness | h = 59 | 150 | 300 | 600 |
|---|--:|--:|--:|--:|
| Embeddings | 51 | 42 | 34 | 33 |
| Letter runs, by TF-IDF | 88 | 86 | 80 | 77 |
| Letter runs, hashed to 1,024 slots | 88 | 86 | 78 | 75 |
| Embeddings and TF-IDF | 51 | 43 | 35 | 33 |
| **Embeddings and hashed runs** | 51 | 43 | 35 | 33 |
| The same, cut by the gap to a row's best score and not by rank | 47 | 37 | 28 | 27 |

- TF-IDF needs a pass over one side, and gained nothing here. It was not compared on product names.
- Letters add nothing here either. They stay because embeddings alone needed 3 to 10 times the pairs on products in the prototypes, and because they need no model.
- The gap is cheaper on this file, where every row has a match. It was not built: a row with no match has flat scores, so nothing bounds what it keeps. A rank bounds each row's calls.
- So h grows with the rows, up to 300.

A sketch is bytes, and its product is in integers, so that all machines rank alike. The blocked multiplication of [similarity joins](similarity-join.md) does not serve joins with an equality, or the ranks of a sample.

## The cost of ranking

These are single runs of 10,000 by 2,000 texts of 370 and 32 bytes, with all answers stored, on one new worker of a busy machine. They include the calibration, and gave the same pairs.

| Plan | CPU seconds |
|---|--:|
| `rank()` over all pairs, which moves and sorts them with their texts | 208 |
| **One pass for each row's kth likeness, and a second that keeps what reaches it** | 58 |

The second also has a vectorized product. The JIT had left the plain loop scalar, against expectation: it was 2,196 of the profile's 8,300 samples, and is now 204 for twice as many products.
The largest cost left is that the join copies a sketch for each pair. Each round of the calibration also goes over all pairs, to draw them.

## Where it is planned

The join is rewritten after `ORDER_JOINS`, when the plain conditions have reached it, so the promise is about the pairs that they leave. Whether a miss can make a false row is judged earlier, after `NORMALIZE`, by a list of the nodes that may stand above.
A correlated subquery can copy the join, and two copies with different filters would rank differently. Such a plan stays exact.

Rows with no origin, as from CSV, or with an unsteady one, as from `unnest`, are numbered among those that are equal in all that the join reads. That takes a shuffle, which is small beside the pairs.

## EXISTS

The prototype searched all rows to depths of 4, 16, 64 and so on, and tested each by sweeping random unmatched rows. Its preliminary steps are then the whole search, which a job cannot keep in pieces.
Here random rows are searched to the end until h have a match, and the ranks of their first matches give the depth, by the same code as for pairs.
By arithmetic, with U unmatched and F matched rows, that sweeps 59 to 300 times U/F rows, where the prototype's last test sweeps about 90 times U/F. Only this one was built.

Without `recall`, the order is by letters alone. Using embeddings where they happen to be stored would make the calls follow the store, and would need a right to a model that the query does not name. `recall => 1` asks for them.
