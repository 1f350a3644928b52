# Z510. A job's progress goes back when it is taken from a coordinator that is cut off from the store
Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `JobEndingsTest.shownFiguresOutlastATakeoverWithOlderOnes`

A third coordinator showed 0.98 and 2,083 calls, which the holder could not save, and then the new holder's 0.87 and 1,890. It was seen once, and the cause was read: what
[Z316](Z316-progress-goes-back-on-a-full-store.md) remembers counted only while the holder stayed the same. The test shows that without a cluster.

A coordinator now never shows less of a running job than it has shown. Z316's limit stays: another coordinator, which had shown nothing, may show less.

It can still show less once the job has ended: [Z561](Z561-progress-goes-back-at-the-end.md) is open.
