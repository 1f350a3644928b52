# Z3402. A job fails for a staged file that exists, when a MinIO node comes back
Status: fixed
Found by: an independent tester (a model), on a distributed MinIO that loses nodes
Test: `StagedFileTest.aFileThatTheStoreDeniesForAMomentIsRead`

MinIO denies objects for some seconds after a node is back. Tables' files were asked for again, but a job's staged rows, its outcomes and its batches' lines were not.
Nor was a key of a starting coordinator's check of the store. It now asks again, and the four use `InsistentReader`. Files of answers do not, since a merge may really have deleted one, and their readers list again. The test was written with the fix.
