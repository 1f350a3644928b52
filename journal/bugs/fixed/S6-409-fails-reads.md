# S6. A 409 from S3 fails plain reads and logins
Status: fixed
Found by: an independent tester (a model), on the control plane and S3
Test: `S3FaultsTest.aConditionalPutThatOverlappedAnotherIsSentAgain`

Amazon answers 409 to a conditional PUT that overlaps another for the same key. A reader raises `catalog/head` itself, so `SELECT 1` beside any writer
could get that answer, and failed with 58030. MinIO answers 412, so no test had met it.

The client's retry strategy now sends such a request again, as it does after a 500. The next answer is a win or a 412.
