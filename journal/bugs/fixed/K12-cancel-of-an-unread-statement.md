# K12. A cancel is dropped while its statement waits to be read, and the statement commits
Status: fixed
Found by: an independent tester (a model), on what the journal and the manual admit
Test: `MessageOrderTest.aCancelStopsAStatementThatIsStillBeingRead`

A cancel polled for 2 s for its statement to start, and was then dropped. One that waited longer to be read ran and committed. A cancel now marks the request that has begun to arrive, for however long
that takes: see [P5](P5-cancel-just-after-its-statement.md). The error comes only once the message has been read.
