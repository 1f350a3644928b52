# Z1680. A restored store does not notice the loss of a segment
Status: fixed
Found by: an independent tester (a model), on the fix of Z1501
Test: `AnswerStoreTest.aRestoredSegmentIsMissedOnceItIsLost`

A sound backup was restored and its model was used. Then its segments of replacements were deleted. `verify` found nothing missing, and 300 of 300 rows got the replaced answers, on a directory and on MinIO. That broke promise 9.

**Cause.** Backups leave manifests out, and workers entered only the runs that they found. They cannot enter segments, since those of a growing series are still being joined.

**Fix.** No series of a restored store grows, so `restore` ends by entering every file. If it is killed between making the store and that step, the segments stay unrecorded until they are compacted.
