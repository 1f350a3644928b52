# Z2617. A job is under no limit once its old group is dropped
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit. Another found it as Z2803
Test: `ResourceGroupsTest.workInADroppedGroupKeepsToItsUsersNewGroup`

After a group was replaced, its three queued jobs ran at once, and spent 1.44 under limits of 0.50. Work keeps its group's name, and a missing group meant no limit.

Places and spending now both ask `ResourceGroup.inForce`, which falls back on the user's present group. Refusing the drop was the other option, but the catalog does not know of running statements.
`system.jobs` still shows the old name until the job's next run. Its test was not seen to fail before the fix. No tester has tried the fix yet.
