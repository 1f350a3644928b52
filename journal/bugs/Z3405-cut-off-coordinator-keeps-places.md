# Z3405. A cut between coordinators lets a group run more than `max_running`
Status: fixed
Found by: an independent tester (a model), on the record of promises under faults
Test: `ApplicantTest.aStatementThatLosesItsPlaceIsHeldAndClaimsAnother`

The leader counts only its members' statements, and a coordinator that was cut off let its own run on. It now holds those of groups with a limit, until the leader gives them a place again.
The test was written with the fix, and covers one statement's states. Only the finder's script cuts a real link.
