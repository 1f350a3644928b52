# Z2702. A resource group's counts are wrong
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ResourceGroupsTest.aMemberSeesOnlyTheFiguresThatALimitMakesTheirConcern`

The query that asked counted itself as running, and `calls` lacked a job's batches. It is now left out, and the batches of the present run are added. No test checks those. Its test was not seen to fail before the fix. No tester has tried the fix yet.
