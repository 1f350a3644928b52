# Z3406. A statement fails when MinIO answers 499 as it loses a node
Status: fixed
Found by: an independent tester (a model), on a distributed MinIO that loses nodes
Test: `S3FaultsTest.aRequestThatMinioGaveUpBetweenItsNodesIsSentAgain`

An upsert failed once with 58030. The S3 client does not know that status, and now sends the request again. The test was seen to fail first.
