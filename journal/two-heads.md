# Two heads, and torn objects

## The problem

`ObjectStore` assumed that a write which is cut off leaves the old value or the new. A distributed MinIO can also leave nothing ([Z1800](bugs/fixed/Z1800-minio-loses-the-head.md)),
or the new value for a while ([Z2353](bugs/fixed/Z2353-the-head-goes-back.md)). The head is overwritten at every commit, so one killed coordinator could stop the cluster.

## Options for the head

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| A live node writes back what it knew | Another may have committed or pruned since, and the only coordinator may be the dead one |
| Rebuild it from a listing, or number the heads | MinIO denies entries that it has, and late writers refill pruned numbers |
| Two keys, written in turn | The lost one may be the newer, and a store that also lacks its last entry then looks sound |
| Two copies, both raised before anything is served, one at a time | Chosen. Either alone covers every acknowledged commit |

[The store's page](../docs/internals/store.md#the-head) has the rules. MinIO accepts `If-Match` on a missing key, so a late request can fill a lost copy with an old value. That is why one copy alone is never believed.

## What went wrong on the way

**One copy was believed after all.** A read took the log's end from the first heads that it saw, and only then mended the missing one. If that had only been denied, and the survivor was a late write, the read was old.
`CutWritesTest` failed on it at seed 14. The first diagnosis was a guess: that both heads had been undone, which no reader can see ([Z3200](bugs/fixed/Z3200-store-shows-its-own-past.md)).
Excusing that state left the seed failing, and three more of 60 with it.

**A 412 was taken for proof.** Once every PUT had `If-None-Match` ([Z2000](bugs/fixed/Z2000-overwrites-lose-other-keys.md)), cutting the PUTs of all keys failed 19 inserts with "it already exists", for files that a `HEAD` did not find.
So creations were cut on a bare MinIO of four processes, sent again within 100 ms, and their drives counted:

| Drives | Sent again | Cuts | Left on half the drives, where only some reads find it |
|---|---|---|---|
| 4, parity 2 | with `If-None-Match` | 2,326 | 255, each after a 412. A `HEAD` found 82 of them, and a later `GET` missed 62 of those |
| 4, parity 2 | with no condition | 2,370 | 0 |
| 16, parity 4 | with `If-None-Match` | 1,509 | 0 |
| 16, parity 4 | with no condition | 1,463 | 0 |

"After a 412, equal content is success" would so have acknowledged files that are torn, on a commoner fault than the one that it guards against. A write that finds its own earlier attempt now writes over it.
Log entries had always been written that way, which is [Z3201](bugs/fixed/Z3201-torn-log-entries.md).

**The first drill lost no head.** Killing at any cut lost none in 20 cuts, and on four drives about one cut in 100 loses it. The drill now looks at the drives, kills only after a loss, and has 16 of them.

## Runs

`./lanternfish bench cut-writes`, one run each, on 32 cores that other work shared.

| Keys, drives | Code | Kills, other cuts | Heads written again | Acknowledged rows | Lost or doubled | Clients' errors |
|---|---|---|---|---|---|---|
| The head, 16 | the first with two heads | 50, 454 | 51 | 1,504 | 0 | none |
| The log, 4 | the same | 2, 2,404 | 0 | 4,762 | 0 | 58P01 for three entries |
| The log, 4 | with spares | 2, 2,404 | 0 | 5,842 | 0 | none |
| All, 4 | the first with two heads | 4, 2,014 | 0 | 725 | 0 | 19 times "it already exists" |
| All, 4 | with spares and rewrites | 4, 2,015 | 0 | 739 | 0 | 58030 for one file whose every attempt was cut |

`CutWritesTest` ran 200 seeds once, before the last changes, and five failed. Two left too few checkpoints to prune. Two showed gaps that were then closed: the tools could not read past an overwritten entry, and a node
that was denied the first entry and both heads found no store. An independent reviewer (a model) had the test's excuses for such states taken out. In the fifth, both heads had gone back while the node's own entry was denied, and one read failed with XX001, which is part of Z3200.

An independent tester (a model) then tried cut PUTs, deleted heads, killed upgrades, and stale, emptied and foreign stores, on a MinIO of one node. It found [Z3361](bugs/fixed/Z3361-verify-passes-a-missing-head.md).
No tester has tried the spares, or heads that go back.

## Cost

Each commit has one more PUT, and so six round trips where it had five. Each read of the catalog has one more GET, in parallel. A reader that finishes another's commit also reads the entry again, and stores a spare.

87087111 and 40803026 ran in turn, three times each, on 32 idle cores. These figures are for all the fixes between them. The sixth round trip would explain most of the loss, but was not timed alone.

| | 87087111 | 40803026 |
|---|---|---|
| `bench feed --parts COMMITS --commits 2000`: commits a second | 56.2, 53.2, 54.0 | 45.8, 41.0, 43.9 |
| Its p99, in seconds | 1.53, 1.50, 1.48 | 1.60, 1.73, 1.62 |
| `bench job`, in seconds | 74.9, 74.4, 74.4 | 74.3, 74.2, 74.4 |

The same comparison with dc0c2bfc showed no further cost: 44.4, 47.6 and 44.6 commits a second against 52.8, 50.8 and 51.9, and 73.9, 74.0 and 73.8 s for the job against 74.7, 74.3 and 74.0.
