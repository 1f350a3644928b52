# O15. `cluster up` on a restored store writes a password that does not work
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ClusterCommandTest.aStoreThatHasItsOwnPasswordIsNotGivenAnother`

A new folder makes up a password, which only a new store takes. `cluster up` now checks it against the store's verifier. If it is wrong,
`env` has no password, so psql asks, and the command names `reset-admin-password`. It does not reset the password itself, since a restore
promises the backup's.
