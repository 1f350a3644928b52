# Z316. A job's progress goes back if its coordinator dies while the store is full

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `JobEndingsTest.figuresThatWereShownButNotSavedOutlastTheirHolder`

With the store full, a second coordinator showed a job at 0.51, and at 0.04 once its holder was killed. [P10](P10-progress-goes-back.md) saves figures before they are shown, which a
full store refuses, and without the holder only the saved ones were left. The test's progress fell from 0.5 to 0.

Each coordinator now keeps what it last showed of each running job, until the job moves on. Showing what it had heard from the holder was rejected: on a healthy store,
that can be ahead of what another coordinator takes over with. Under both faults at once, a client that moves to a coordinator which had shown nothing still gets the saved figures.
