# S8. After a minute of a full store, nobody can read or log in
Status: fixed
Found by: an independent tester (a model), on the control plane
Test: `HoldTest.nodesThatAllHearTheirLeaderAreNotCutOffWhenItCannotWrite`

A keeper that had written no ledger for a minute stopped answering heartbeats, so every node, itself included, took itself for cut off and refused
everything with 57P03.

While most members still send it heartbeats, it now answers with `NoLease`, which grants nothing and only says that the cluster is whole. Logins and
reads go on. Statements that call models fail with 58030, which names the store, and jobs wait. A message of its own leaves the rules for renewals and
votes as they were.
