# H1. About 430 running jobs end the coordinator, which then exits at every start

Status: fixed
Found by: an independent tester (a model), on stressing nodes
Test: `JobGuardsTest.aRunKeepsNoCopyOfOtherJobsOrOfWhatIsUnchanged`

Each run held a private copy of the catalog, which holds all jobs, so memory grew with the square of their number.

A run's snapshot now leaves out the keys of jobs and schedules, and shares every unchanged value with the newest catalog. At most
four bookmarks are parsed at once.

Each run still has its own index of the remaining keys, and its plan. Neither is counted, and no run waits for memory before it
starts.
