# P12. One worker's full disk fails a whole job
Status: fixed
Found by: an independent tester (a model), on the promises
Test: `SchedulerTest.aWorkerWhoseDiskIsFullIsToBlameAndIsNamed`

On a full disk the cap on spill refuses before the disk does, and that counted as the statement's own fault. It now counts as the node's, as every
failure of a scratch file does, and the error names the node. The cost is that a statement which is too large for every worker is tried five more
times, or ten in a job, before it fails.
