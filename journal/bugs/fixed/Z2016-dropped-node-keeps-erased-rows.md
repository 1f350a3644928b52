# Z2016. A dropped node keeps erased rows in its cache, with no warning
Status: fixed
Found by: an independent reviewer (a model), on reading the journal
Test: `DataCacheTest.aNodeThatMissedAnErasureKeepsNoCopy`, `DiskCacheTest.whatAKilledNodeLeavesOnItsDiskShowsNoRow`

An erasure asks only the cluster's members. A worker that was frozen through a `VACUUM` came back and kept its copies, and a killed one left them on its disk.

**Fix.** A node empties its cache while it is cut off, and when it sees a list of members that lacks it. The files are encrypted under a key that is only in memory, so they are worthless once the process ends. Both tests were seen to fail first.

A warning was rejected. It needs a lasting list of every node that ever had a cache, and would never stop for a machine that is gone.

**Cost.** A hit takes 0.25 to 0.29 ms of a core for each MB, where it took 0.16 (ranges of 1 MB in the page cache, on a loaded machine). Caches are cold after 4 s without a leader. A frozen node still has its copies until it wakes.
