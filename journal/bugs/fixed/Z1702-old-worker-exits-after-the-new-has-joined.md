# Z1702. An upgrade on the same machines stops all calls for a minute
Status: fixed
Found by: an independent tester (a model), on an upgrade from ab2ea7d3 with a running job
Test: `HoldTest.aNodeSpeaksForAnEarlierProcessThatExitsAfterItHasJoined`

SQL stopped for 4 s, but 64 s of the quota were lost. A node looks whether its predecessor had exited only while it joins, and the old workers drained for 2 s longer than the coordinators.
So too few of the old voters were known to be dead.

**Fix.** It now looks again at each heartbeat, for a minute. In the simulation, with the old workers exiting after 5 s, 7.2 s of the quota are lost.
