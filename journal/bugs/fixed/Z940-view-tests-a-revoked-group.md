# Z940. A view that tests a group gives its rows to a job whose holder is not in it

Status: fixed
Found by: an independent tester (a model), on jobs that are handed on
Test: `JobsAcrossChangesTest.aJobNeedsThePrivilegesThatAViewTests`, `JobsAcrossChangesTest.leavingAGroupFailsATransactionThatReadsAViewAsItsMember`, `CurrentUserOfJobsTest.leavingAGroupStopsAJobThatReadsAViewAsItsMember`

With `WHERE pg_has_role(team, 'MEMBER')` in an administrator's view, a job went on after `REVOKE hr FROM ana`, could be resumed, and stored the group's rows. So it did with `has_table_privilege`.
Since a job [sees as its submitter](../../what-a-job-sees.md), an heir who was never in the group got those rows too. The functions read the snapshot, and nothing that they found was a required privilege.

**Fix.** `TestedPrivileges`: if another user's view reads a built-in table, the statement needs each group that its user has in the snapshot. If the view tests a kind of privilege, it needs all that they have of that kind.
Which ones the view tests can depend on its rows, so an unrelated revocation stops such a statement too.

**Rejected.** Answering from the newest catalog would change a job's rows halfway, as in [Z630](Z630-handed-on-job-misses-tables-in-the-catalogs.md).

**Left.** A view that reads grants from a catalog, and not through these functions, makes only the groups count.
