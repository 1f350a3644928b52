# O5. `sudo lanternfish reset-admin-password` takes down a cluster on a directory store
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `ResetAdminPasswordTest.rootIsToldToRunItAsTheStoresOwner`

The new log entry belonged to root and was closed to others, so no node could read the catalog. The command now refuses a directory store
that another user owns, writes nothing, and names the `sudo -u` to use. The cost: a member of the store's group must also run it as the
owner.
