# Z1260. An older answer stands in for a replacement in a damaged run
Status: fixed
Found by: an independent tester (a model), on reading the code of compacted answers
Test: `AnswerStoreTest.aSegmentsAnswerDoesNotStandInForADamagedReplacementInARun`

A worker that had an answer on its disk asked the runs for a newer one. They reported a damaged answer as none, so the row got the answer that had been replaced.

The runs now say that an answer is lost, and how new it can have been. The row is then asked about again.
