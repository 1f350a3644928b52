# Z4145. Some sound picks of files are refused for their spelling
Status: fixed
Found by: an independent tester (a model), on the fix of Z3505
Test: `FilteredLoadsTest.aQueueIsWorkedThroughInAnyOrder`

A load that picked among its new files was refused if the direction of its pick could not be read from its form: with both `min` and `EXISTS`, by `abs`, or by an average.

Under [the declared rules](../../which-files-load.md) no direction is read. A pick among the new files is always refused. One that reads the path without `only_new` may have any form, since the files that it passes over just stay new.
