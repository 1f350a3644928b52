# Z630. After REASSIGN OWNED, a running job no longer finds its user's tables in `information_schema`
Status: fixed
Found by: an independent tester (a model), on the fix of Z547
Test: `CurrentUserOfJobsTest.aJobThatIsHandedOnStillFindsItsUsersTablesInTheCatalogs`

A job deleted the rows of a list whose table no longer existed, by `NOT IN (SELECT table_name FROM information_schema.tables ...)`. Its user's objects were handed on meanwhile, and it deleted every row, in both of two runs. The test showed it only once the hand-over came straight after `SUBMIT`, probably before the job had read the catalog.

The cause is inferred: the job now runs as the heir, while the catalogs list what that user may see by the owners in the job's snapshot. [Z548](Z548-handed-on-job-loses-its-sources.md) has the same root.

**Fix.** A run sees as its submitter, whose roles are looked up in its own snapshot. See [What a job sees](../../what-a-job-sees.md).
