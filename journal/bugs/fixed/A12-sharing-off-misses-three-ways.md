# A12. `users_may_share = off` misses three ways to fill what others read
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.whileSharingIsOffNoRowsReachOneWhoMayNotReadTheirSource`

Rows reached a reader who could not read their source: through an administrator's view of the target, through an administrator's refresh of a user's
view, and from a schema closed to that reader. `Need.Copy` now counts the readers of administrators' views of the target, is judged for the owner in a
refresh, and includes each source's schema.
