# Z1703. An upgrade to nodes with other names or machines stops all calls for a minute
Status: open
Found by: an independent tester (a model), on an upgrade from ab2ea7d3 with a running job
Test: `HoldTest.callsSoonGoOnWhenAllNodesAreStoppedAndReplaced`

No new node can speak for an old voter, so the leader waits [as after the loss of every machine](../hold-by-votes.md). Each change of leader meanwhile can prolong that: with two, calls stopped for about 90 s.
Kubernetes always gives new names, and so does a new `--dir` without `--name`.

A refused connection is no proof of death, since a firewall refuses too. Nodes that stop could record in the store that they vote no more, which would help from the next release on. That was not tried.
