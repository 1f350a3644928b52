# O6. `reset-admin-password` upgrades a store of format 1, under its running cluster and for good
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ResetAdminPasswordTest.aStoreOfFormat1IsNotUpgraded`

The command opened the store as a coordinator does, which upgrades it, and the old nodes then failed every statement. It now refuses format
1 and writes nothing. A coordinator still upgrades a store without looking for old nodes; the upgrade's first step is to stop them.
