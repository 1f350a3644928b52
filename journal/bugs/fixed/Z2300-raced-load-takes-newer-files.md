# Z2300. A load job that loses a race joins newer files to older tables
Status: fixed
Found by: an independent tester (a model), on a record of requests under faults
Test: `LaterLoadsTest.aJobThatLosesARaceTakesNoFileThatIsNewerThanItsTables`, `LaterLoadsTest.racingLoadsDoNotGiveOnePlaceToTwoNewKeys`

After a lost race the job listed its folder again, but kept the tables and `now()` of its `SUBMIT`. A new file's rows found no partner, and the file counted as loaded.

The job now keeps its files, less those that the winner has loaded, and continues the winner's feed. The comparison with the present sources reads the same files, so a later file does not make it fail. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
