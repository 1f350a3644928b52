# Z5221. A second load of a file with other records loads nothing
Status: fixed
Found by: a reviewer (a model), on the design of the declared rules
Test: `FilteredLoadsTest.aSecondArrayOfALoadedFileIsNotSkipped`, `FilteredLoadsTest.aJobDoesNotYieldItsArrayToAnotherWritersArray`

A file was recorded by its path alone. After a load with `records => 'eu'`, one with `records => 'us'` skipped it with no error. A second `sheet` fared the same.

The record now has the array or sheet of each file, and a mismatch fails with 55000, also in a job that another writer overtakes. Earlier records lack it, which was [Z6005](Z6005-second-array-of-an-old-file-loads-nothing.md).
Recording each part as a file of its own was rejected: a renamed option, or a spelling that we failed to equate, would load a file twice.
