# Planted bugs

A review of 26a98fa planted 23 bugs, and the tests missed 16. The aim since: catch all 23, and 9 in 10 of at least 100 others
that the tests' authors did not choose. The 23 are caught. **The others were not: the first count was 90 of 125, or 72%.**

## Method

The judge was a model that had written none of the code or its tests. Each bug ran alone, against the code at 4fc8164.

- **Mutants.** PIT 1.30.2's default operators give 1,211 mutants of 28 classes, leaving out log calls, static initialisers,
  `equals`, `hashCode` and `toString`. Each group of classes was shuffled with seed 17, and three samples of 100 were taken in order.
- **Written bugs.** The first sample also has 28 one-line bugs in the engine: 18 in privileges, 6 in jobs and 4 in daily limits.
  All were chosen before any ran.
- **Running.** Only PIT's generator was used, since its runner does not reach a cluster's processes. The changed class went first
  on the class path, which the nodes inherit. A bug met its area's unit tests, and a survivor then met the cluster tests nearest to it, if any
  looked able to see it. No bug met the whole suite, so the first counts may be a little low.
- **Counting.** Tests for one sample's misses were added before the next sample ran. Three mutants that hung `SchedulerTest` count as caught.

| area | classes |
|---|---|
| commit | `Catalog`, `CatalogLog`, `LogReader`, `CatalogSnapshot`, `Change`, `Transaction`, `Absence`, `Claim`, `TableMerge`, `TableChange` |
| collection | `Collector`, `Retention`, `FileNames` |
| recovery | `Coverage`, `Lineage`, `Piece`, `PieceLog`, `StageKey`; written bugs in `engine.job` |
| privileges | written bugs in `Authorizer`, `Need`, `Principal`, `Work`, `AccessCommands`, `Activities`, `MergeBinder` |
| pruning | `Pruning`, `Comparisons`, `Partitioner`, `SnapshotFiles` (drawn with collection, and counted here) |
| spending | `Account`, `Accounts`, `Amount`, `BudgetBook`, `HedgeBook`, `Ledger`; written bugs in `DailyLimits`, `UsageLedger` |

## Counts

Caught, of the bugs that are not equivalent. Each sample's count is from before any test was added for it.

| area | sample 1 | sample 2 | sample 3 | all three, after the new tests |
|---|---|---|---|---|
| commit | 21 of 26 | 19 of 25 | 25 of 26 | 75 of 77 |
| collection | 12 of 15 | 17 of 17 | 13 of 15 | 47 of 47 |
| recovery | 11 of 22 | 10 of 13 | 14 of 16 | 51 of 51 |
| privileges | 14 of 17 | | | 17 of 17 |
| pruning | 15 of 23 | 17 of 22 | 19 of 24 | 63 of 69 |
| spending | 17 of 22 | 13 of 17 | 17 of 18 | 54 of 57 |
| **all** | **90 of 125 (72%)** | **76 of 94 (81%)** | **88 of 99 (89%)** | **307 of 318 (97%)** |

The last column was fitted to these bugs: 120 of 125, 90 of 94 and 97 of 99. Sample 3 is the best estimate for a new bug, give or take 6 points,
and it is just short of the aim. Many mutants are crude, such as a null where a value is needed, so subtle bugs will do worse.

One of the review's bugs had no place left: lost splits are now lost units, in `Coverage.giveBack`.

## The worst misses

| the bug that passed | now caught by |
|---|---|
| A superseded run of a job records pieces; a dropped job's run holds the next job of its name | `JobEndingsTest` |
| A committed job can be resumed; a cancelled job's pieces are collected | `JobEndingsTest` |
| Any user cancels a running statement (only an ended one was tried) | `JobEndingsTest` |
| A new role gets the members of a dropped one; the Iceberg catalog ignores `USAGE` on the schema | `IndirectRightsTest` |
| Pieces are reused under another model, or by a plan that reads the clock | `ReuseTest` |
| `CREATE` goes over an existing table; an upsert inserts after its look-up was overtaken | `CommitRulesTest` |
| Any job's pin excuses a snapshot that is too old | `HorizonTest` |
| Rows are pruned by an infinite instant, a very distant date, or a cast that cuts text | `PruningLimitsTest` |
| Cleaning up forgets today's spending; an overtaken report lowers the bill | `DailyLimitsTest`, `StatementLedgerTest` |

The new tests start no cluster and take about 15 s. They passed on the unchanged code, so they found no fault in it.

## What survives

| mutants | effect |
|---|---|
| 6 in `SnapshotFiles` | What its cache holds. Five change only memory or speed; one drops a guard for a snapshot that cannot be cached |
| 2 in `Catalog` | A metric is not counted; an interrupt is not restored when an `Error` ends a commit |
| 3 in `Account` and `Accounts` | A valid lease does not wake its statement; an ended account asks for hedges' budget; a retired account is not forgotten on time |

Ten equivalent mutants are counted apart:

| mutants | why |
|---|---|
| 4 | They return the constant that the line already returns |
| 2 | They move a bound by one value where both branches give the same rows (`Pruning.compareMoments`, `Comparisons.of`) |
| 2 | They skip a shortcut: a union with an empty set, and reading a table's metadata only once in a sweep |
| 1 | `EXPLAIN` no longer asks for its statement's needs, and only the binder has any for such a statement |
| 1 | It was in `Coverage.waiting`, which nothing called. It is deleted |

## The released code as a planted bug

A test for a fault of 26a98fa should fail there. The harness starts nodes as processes, so 30 classes of cluster tests at f5fb59d were
run with 26a98fa's jars on the nodes' class path: 116 of their 375 cases failed. They showed the lost and duplicated rows of `ConflictsTest`, the
job that went on after a `REVOKE`, the ended node, the failed job behind Jetty, the ten times too many files, and the calls that a LIMIT did not stop.
About half of the 116 prove less: they stopped at a new option, or came after a case that had written format 2 into the shared store. Unit tests
and simulations cannot be run this way, since the classes that they call did not exist.

## What it taught

- Whole-cluster tests guard the rule that they were written for, and few beside it. The table of statements and rights caught every removed check
  that it lists; the misses were rights that end indirectly. Recovery did worst, because most of its guards act only in a race that a cluster test seldom meets.
- `ScriptedCoordinator` reaches those guards in under a second, so an engine rule needs no cluster.
- Two mutants of `Account` were caught only because they moved a simulated figure past its bound. Each now has a test of its own rule.
- Read why a test failed. `SqlLogicTest` at first "caught" two mutants, one of them equivalent, because the harness lacked its files. Those runs were discarded.
