# Z3405. A cut between coordinators lets a group run more than `max_running`
Status: fixed
Found by: an independent tester (a model), on the record of promises under faults
Test: `ApplicantTest.aStatementThatLosesItsPlaceIsHeldAndClaimsAnother`

The leader counts only its members' statements, and a coordinator that was cut off let its own run on. It now holds those of groups with a limit, until the leader gives them a place again.
The test was written with the fix, and covers one statement's states. In the finder's script, which cuts a real link, two statements made calls in the same second once, where they did for ten.
