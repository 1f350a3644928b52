# Z6029. A cluster did not start, since its console's port was taken
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

A restored cluster did not start, because its console's port was taken. Start it again.

**Cause.** Not traced. `ClusterShape` tests the port some seconds before the node binds it.

No fix has been tried.
