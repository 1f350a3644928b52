# Z2609. A column's default passes on a location's files
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `WithdrawnAccessTest.aDefaultPassesOnNoFileWhileSharingIsOff`

While `users_may_share` was off, `ADD COLUMN` and `COPY FROM` stored `DEFAULT read_file(...)` in a table that others read.
Both bind defaults by `bindLoad`, and skipped the check that `INSERT` makes. They now make it.

No tester has tried to break the fix yet.
