# Z3200. A read can miss the last commit if the store undoes both heads and denies the entry
Status: fixed
Found by: the developers (a model), reasoning about the generated test of the head's copies
Test: `LogSafetyTest.anAcknowledgedCommitIsSeenThoughEveryCutWriteIsUndoneAndItsEntryIsDenied`, `LogSafetyTest.aCommitThatWasOnlyReadIsSeenThenToo`, `CutWritesTest`

It takes three faults at once, and has not been seen on real processes. Both PUTs of one raise are cut off, and their values are read and then undone. The store then wrongly denies the entry to another coordinator,
which MinIO has done only while a node restarts. That read misses the commit. The entry is there, and the next read finds it. A node that had seen it fails that one read with XX001.
Only if the entry is [torn](Z3201-torn-log-entries.md) as well, by a third cut in the same commit, could a rival take its number.
With one head, one cut and the denial were enough.

No reader can tell such a store from its past, so that state must never follow a version that anyone has acted on.

**Fix.** A version counts only once the store has *acknowledged* a write of each copy that covers it. Its writer says so in the notice that already ends its hold on reads.
A coordinator that has no such word writes both copies again itself, with a time one microsecond earlier, since a cell never takes a value twice. Nodes that only open the store write nothing.

| tried first | what happened |
|---|---|
| Only the writer checks, and commits an empty entry if need be | It protects acknowledged commits alone. Seed 10 of `CutWritesTest` then reached the bug, through a commit that was only read |
| Readers too commit an empty entry, after their read | Each answered the other's empty entry, unless those were exempt. With that exemption, seed 0 met an entry that did not follow the version that its node had taken up |

So the rule is part of taking up a version, in `LogReader`, and adds no entry.

**Cost.** None on the usual path. Two more PUTs at a coordinator's start, after a lost reply, and for each version whose notice a coordinator misses. That coordinator cannot read on until the store takes them.

The old expected failure put back heads whose writes had been acknowledged, which no reader could survive. Its replacements undo only cut writes. The first was seen to fail.

An independent tester (a model) tried the fix, and found the changed test sound. It asked for a case with the notice, which was added. It did not stage the three faults.
