# O18. A node of the earlier release waits on an upgraded store, and does not refuse it
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `CatalogsTest.anUpgradeLeavesACheckpointThatStopsOlderNodesAtTheirStart`

A node of format 1 was started on an upgraded store. It waited for a keeper whose ledger it could not read, until `cluster up` gave up.

The old program cannot be changed, so this first looked unfixable. But it reads the newest checkpoint before it joins, and exits if that has
a later format. The upgrade wrote none, so that held only after up to 100 more commits. It now writes one.
