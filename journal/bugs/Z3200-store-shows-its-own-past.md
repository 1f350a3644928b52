# Z3200. A read can miss the last commit if the store undoes both heads and denies the entry
Status: open
Found by: the developers (a model), reasoning about the generated test of the head's copies
Test: `LogSafetyTest.aCommitIsSeenThoughBothHeadsLoseItAndItsEntryIsDenied`

It takes three faults at once, and has not been seen on real processes. Both PUTs of one raise are cut off, and their values are read and then undone. The store then wrongly denies the entry to another coordinator,
which MinIO has done only while a node restarts. That read misses the commit. The entry is there, and the next read finds it. A node that had seen it fails that one read with XX001.
Only if the entry is [torn](Z3201-torn-log-entries.md) as well, by a third cut in the same commit, could a rival take its number.
With one head, one cut and the denial were enough.

No reader can tell such a store from its past. `CutWritesTest` can reach that state, though none of its first 30 seeds does.

**A fix to try.** A writer could acknowledge only once the store has acknowledged its own PUT of each copy, and otherwise commit an empty entry, as pruning does. That protects acknowledged commits, though not one that was only read.
On a slow store, where readers often finish a writer's raise, it would add commits when there is least room for them.
