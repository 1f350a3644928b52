# Z3441. `verify` says that every store of 0.4.0 lacks `catalog/head-next`
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `Format3UpgradeTest`

A regression from the fix of Z3361, in no release. An older format needs no second head, but the check was given the catalog after its upgrade in memory. It now gets the catalog as it is stored.
The test runs `verify` before it upgrades 0.4.0's store, and was written with the fix.
