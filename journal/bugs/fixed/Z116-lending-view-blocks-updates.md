# Z116. With `users_may_share` off, an administrator's view of a table stops every UPDATE and DELETE of it
Status: fixed
Found by: an independent tester (a model), on the fixes for access
Test: `LentPrivilegesTest.whileSharingIsOffNoRowsReachOneWhoMayNotReadTheirSource`

The fix for [A12](A12-sharing-off-misses-three-ways.md) caused it, and no release has it. It added the readers of administrators' views, who by design cannot read the table itself, and the table counted as its own source.
`Need.Copy` now leaves the target out of the sources.
