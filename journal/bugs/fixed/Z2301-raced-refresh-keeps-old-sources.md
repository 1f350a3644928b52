# Z2301. A refresh job that loses a race removes a later refresh's rows
Status: fixed
Found by: an independent tester (a model), on a record of requests under faults
Test: `LaterLoadsTest.aRefreshThatLosesARaceMatchesItsPatternAgain`, `RacedRefreshTest.itKeepsTheRowsOfALaterRefresh`

Z2757 is the same bug for lakes and PostgreSQL. The job took its tables and time from the later snapshot, but kept its list of files, its lakes' snapshots and its copy of PostgreSQL's rows.

Such a move now pins nothing, and the copy's name includes the snapshot. The job's other stored decisions are named by what they were made from, and stay.
The first test was seen to fail, and the second was written after the fix. Both testers' scripts now pass. No tester had tried the fix when this was written.
