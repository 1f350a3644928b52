# Z2028. Commits stop for up to two minutes after a MinIO node is back
Status: open
Found by: an independent tester (a model), on others' leads
Test: `CatalogTest.aCommitSucceedsThoughADeadNodeOfTheStoreHoldsTheHeadsLock`

After 2 of 8 kills of the node that the cluster talks to, no insert succeeded for 70 s and 116 s, though MinIO took new keys. Another independent tester (a model) saw 76 and 77 s.
The finder's script still shows it: 114 s, in which ten inserts failed with 58030 or 08007, and none with 40001. No row was lost.

**Cause.** MinIO's other nodes keep a dead node's locks until a sweep, once a minute, finds them a minute old. We showed that without Lanternfish: one client sent requests to one of four nodes, which was then killed and started again.

| The client | Kills that left its key locked | MinIO's list of locks showed | The key then took | For |
|---|---|---|---|---|
| read a missing key | 6 of 9 | a read lock of the dead node | reads, and no write | 97 to 118 s |
| created new keys, which nobody read | 6 of 9 | a write lock of the dead node | neither | 96 to 117 s |

**Why it stays open.** The proposed fix was a commit that writes no key which is polled. The second row refutes that: a commit's own write locks its key, whatever the key is.
The next commit must learn whether that write landed, and MinIO does not say until the lock is gone. Writing several keys at once locks them all.
What is left is a consensus protocol over several keys that are written one after another, which would replace the catalog's log and add round trips to every commit. It was not built.

**No layout of keys avoids it while a read takes one round trip.** Such a read asks for all its keys at once, so a node that dies can leave every one of them locked. It must notice each acknowledged commit,
so each commit must write one of those keys, and none can. A listing cannot stand in, since MinIO leaves out objects that it has. Reading a majority of keys one after another would escape that, at two round trips or more for every statement.
This is reasoned, and was not tried. [Reads through the leader](../commits-through-the-leader.md) are fewer, but under load one is nearly always open.

A commit that waited 150 s, and not 60, would pass the test and spare the errors. It would not shorten the stop, and would keep every statement that long on a store that is really gone.

**MinIO has no setting for it.** Both the sweep's period and the age of a lock are constants of one minute, in its `cmd/lock-rest-server.go`. A forced unlock goes by a key and not by a holder, so it could remove a live writer's lock, on which put-if-absent rests.

**One design would escape it in one round trip.** A lock belongs to the node that serves the request. With four copies of each key, each reached through another node, a death locks one copy, and Fast Paxos goes on with three.
That needs an address for each node, four times the requests, and a new log. It was not built. Short of that, only the node that serves the leading coordinator matters much, so coordinators that keep to one node of sixteen meet this in fewer deaths than those behind a balancer.

**What was mended.** `bench faults --network --minio --seed 502384` stopped commits for 86 s after its restart of the store's node. When that ended, twelve commits that had waited lost one race and failed with 40001, "other commits kept coming first".
A commit whose time is up now gets eight more tries.
