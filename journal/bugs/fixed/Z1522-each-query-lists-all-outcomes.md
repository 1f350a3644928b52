# Z1522. After an owner moves, each query lists every query's files of outcomes
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`
Test: `OutcomeStorageTest.aHomesFilesAreDeletedWithoutAListingEvenIfItReportedOnlySome`

When shards move, every open query saves its outcomes in its model's one folder. At its end, its coordinator and its homes each listed their prefix, which on a directory store examines every file in the folder.
That took a sixth of the virtual threads' processor time in 40 s of one run, and grows with the square of the open queries.

The files are now deleted by their numbers.
