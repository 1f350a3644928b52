# Z6259. Each materialized view with calls keeps 130 kB of every owner's heap
Status: fixed
Found by: an independent tester (a model), at the system's limits
Test: `ManyNamespacesTest`

A user created and dropped views with three calls each. A worker of 768 MB exited after about 2,100.

**Cause.** Each view has a namespace of answers, and a worker kept a namespace's claims, index, runs and manifest until it was erased. That is a day after a drop, and never for a living view.

**Fix.** A worker keeps a number of namespaces open that follows its heap, 65 on a node of 1 GB. Beyond that it closes the least recently used that no statement holds, once the store has all its answers. One that was used much must be idle for longer first, up to an hour. Idle writers of manifests go the same way.

Closing alone would have bought answers again, in two ways that were found by reading:
- A peer that remembers the closer's claim asks it, and takes its miss for certain. So a claim now says which opening it belongs to, and a peer that hears of a later one loads those shards again.
- A peer that was offered a loan borrows from an empty index. So a lender refuses the shards that it has not offered since it opened the namespace.

**Cost.** A namespace that is used again is loaded as after a restart. A manifest's last few old versions may stay in the store until then.
