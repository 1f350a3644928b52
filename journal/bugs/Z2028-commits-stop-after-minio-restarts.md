# Z2028. Commits stop for up to two minutes after a MinIO node is back
Status: open
Found by: an independent tester (a model), on others' leads
Test: `CatalogTest.aCommitSucceedsThoughADeadNodeOfTheStoreHoldsTheHeadsLock`

After 2 of 8 restarts of the node that the cluster talks to, no insert succeeded for 70 s and 116 s, though MinIO took new keys. No row was lost.

The cause is not proved. The finder's guess is that the dead node leaves read locks on the keys that coordinators poll: the head, and the log's next number. The test stages that guess, and is no reproduction.
If it is right, a fix needs commits that write no key which is polled. None was tried.

Another independent tester (a model) saw it again in two of three runs on a distributed MinIO, for 76 and 77 s.
