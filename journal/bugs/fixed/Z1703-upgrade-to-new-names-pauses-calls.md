# Z1703. An upgrade to nodes with other names or machines stops all calls for a minute
Status: fixed
Found by: an independent tester (a model), on an upgrade from ab2ea7d3 with a running job
Test: `HoldTest.callsSoonGoOnWhenAllNodesAreStoppedAndReplaced`, `HoldTest.nodesThatBeganToStopKeepNoCutOffLeaderInOffice`

No new node could speak for an old voter, so the leader waited [as after the loss of every machine](../../hold-by-votes.md). Each change of leader meanwhile can prolong that: with two, calls stopped for about 90 s.
Kubernetes always gives new names, and so does a new `--dir` without `--name`.

A refused connection is no proof of death, since a firewall refuses too.

**Fix.** A node that begins to drain votes no more, and then says so with an empty object in the store. A new leader that lacks half of the old voters lists those objects.
In the simulation 11.4 s of the quota are lost, where a crash of all machines costs 63. With the votes left on, the second test fails. It was not tried on real processes.

Writing the object at the exit would prove more, and save the 6 s of the last hold. But a node that is killed while it drains would then leave none.

**Cost.** A draining node no longer helps to keep the leader in office while the store is down. Nodes of 0.4.0 write no such object, so the upgrade from it still pauses.
