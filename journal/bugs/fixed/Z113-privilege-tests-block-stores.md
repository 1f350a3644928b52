# Z113. Nobody but its owner can store by a view that filters with `pg_has_role`
Status: fixed
Found by: an independent tester (a model), on the fixes for access
Test: `LentPrivilegesTest.aViewThatTestsItsReadersPrivilegesMayBeStored`, `LentPrivilegesTest.aMemberMayStoreWhatTheGroupsViewShows`

The fix for [A4](A4-view-borrows-its-readers-sight.md) caused it, and no release has it. It counted every built-in table that another user's view reads, also those behind `pg_has_role`, the usual filter for rows.
And it trusted only the user's own views, so nobody could store by a view that a group owns.

A test of a privilege gives only yes or no, and no longer counts. A group's view is trusted for its members, unless the member is an administrator, since any other member can replace it.
Functions that return a catalog's text, such as `obj_description`, still count: they can show what the view's owner may not see.
