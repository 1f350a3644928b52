# Z6902. After 08007, `system.jobs` lacks a submitted job that then appears and runs
Status: fixed
Found by: an independent tester (a model), on commits whose outcome is unknown
Test: `SilentCatalogTest.onlyTheUserWhoseSubmitIsInDoubtMustWaitToListJobs`

A relay held a `SUBMIT JOB`'s entry for 7 s, and the statement was cancelled. The client looked in `system.jobs`, as 08007 tells it to, and found no job.

**Cause.** That table is answered from the last catalog if a read takes 2 s, so that an outage can be watched. A read that settles an entry in doubt is just such a slow one.

**Fix.** Before a command on a job reports 08007, every coordinator is told its user and its entry. Until it has a later version, that user's reads of jobs wait for the store.
Waiting whenever any entry is in doubt was rejected: in a long outage one nearly always is, and then nobody could see why a job waits.

**Cost.** That user cannot list jobs during the outage. `system.queries` and `CANCEL QUERY` still work. A client that got no 08007, because its coordinator died while the store was silent, can still get the older list.
