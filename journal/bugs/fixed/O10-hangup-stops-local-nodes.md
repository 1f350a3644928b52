# O10. SIGHUP stops the nodes of `cluster up`
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ClusterCommandTest.theNodesOutliveAHangup`

The manual says that nodes ignore SIGHUP, but only the launcher script arranged that, and `cluster up` starts Java directly. It now starts
each node through `nohup`, which replaces itself with the JVM.
