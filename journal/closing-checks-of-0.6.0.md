# The closing checks of 0.6.0

The last change of behaviour was before 13d38868, and d7de4edc only renames classes. The promise check, the finders' scripts and the upgrades shared 32 cores, at a load average of 150 to 190.
[The promise check](promise-check-on-0.6.0.md) and [the scripts](bug-scripts-on-0.6.0.md) have their own pages, as do [the runs on 108 machines](where-the-time-goes.md#the-third-night-at-the-targets-size-at-d7de4edc).
The scripts found one bug that loses data, [Z5920](bugs/fixed/Z5920-upgrade-replaces-a-stacked-views-answers.md), and one that leaves paid answers unstored, [Z5921](bugs/fixed/Z5921-answers-round-a-late-worker-are-not-stored.md). Both are open.

## Upgrades

An independent tester (a model) made a store and a backup with each of 26a98fa, ab2ea7d3, 87087111 and 27c4eb4b, the last on MinIO too. It upgraded and restored them, ran `verify`, and added a row policy, a column grant and a text index.
Of 829 checks, one failed: a view that is restored from a backup of 0.3.0 buys its random answers again, as it did in 0.3.0. The upgrade page now says so. One of that page's data checks had a spoiled pattern, which is repaired.

One restored cluster did not start, since its console's port was in use, though the manual says that it is taken only if free. That was seen once, and not traced. The demo passed from a fresh clone and from the package.

## Cost

27c4eb4b and 13d38868 ran in turn, three times each, on 32 idle cores of an AMD EPYC. Each ran its own benchmark, and every run passed.

| `bench job --seed 481207` | 27c4eb4b | 13d38868 |
|---|---|---|
| Seconds | 74.40, 74.13, 74.13 | 74.73, 74.27, 73.99 |
| The cluster's CPU, in seconds | 220, 228, 225 | 199, 193, 199 |

In turn with the first version, 9b2b69e, the job took 74.51, 73.92 and 73.88 s against 74.04, 73.99 and 73.55. The cluster's CPU was 191, 196 and 190 s against 368, 366 and 366.

| `bench night --seed 481208` | 27c4eb4b | 13d38868 |
|---|---|---|
| Million rows an hour | 178, 172, 186 | 222, 204, 223 |
| Useful quota | 64.8%, 63.3%, 67.8% | 78.5%, 72.7%, 79.2% |
| The analysts' median, in seconds | 2.03, 2.25, 1.99 | 1.20, 1.28, 1.15 |
| p99 of `LIMIT 100` | 11.7, 9.5, 13.0 | 12.4, 12.1, 9.4 |
| p99 of searches | 7.1, 5.6, 4.3 | **7.8, 8.5, 6.9** |
| p99 of nearest rows | 6.7, 4.2, 4.5 | **8.9, 7.9, 6.9** |
| p99 of estimates | 13.0, 11.5, 10.3 | **15.4, 14.2, 13.8** |
| Queries that failed with 40001 | 63, 53, 53 | 0 |
| Scans that ended | 10, 9, 14 | **5, 4, 5** |
| The deadline's share of the live price | 52.7% | 52.7%, 53.1%, 53.3% |
| Seconds that the cores waited for the host | 66, 463, 7 | 4, 28, 2 |

**The analysts' tail is worse than in 0.5.0,** and than the 5 to 6 s of fe09cd9b. It lies in the first 35 s, where a worker is also slowed. Those had a p99 of 12 to 15 s and lost 17 to 21 s of quota. After each of the three later faults the p99 was 2.2 to 4.1 s.
The new benchmark starts its scans at the moment of the submit, where the old one first logged them in. That may explain it, but we did not separate the two.

## Tests that are weaker than they were

An independent reviewer (a model) read every changed test, and found no fault test loosened. Two unit tests are weaker.
`StoreRequestsTest` allows under 40 reads of 20 segments, where it demanded 20. `ReplayPaceTest` lost its case without pacing, whose logic moved to `Lanes`. `HiddenRowsTest` runs without the result cache, so its turn for that setting shows nothing.
