# Z3826. A lake's keys for a prefix outside the table's folder are not used
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `ManyBucketsTest.eachFileIsReadWithTheKeysOfItsPrefix`

A mock catalog gave one key for a table's folder and another for its `write.data.path`. The read failed with 58030, since the keys were chosen once, by the table's location.

**Fix.** Each file gets the keys of its longest prefix, or else the table's own. **Cost:** a client for each prefix. All of a table's keys are renewed when the first expires.

The test needs the new signature, so it was not run without the fix. The tester's script now gets its 200,000 rows, and still fails on 0.4.0.
