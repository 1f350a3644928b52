# Z547. After REASSIGN OWNED, a job's `current_user` is the heir, whose rows it deletes
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `CurrentUserOfJobsTest.itSparesThoseOfTheUserToWhomItIsHanded`

A user's job ran `DELETE ... WHERE author = current_user AND <a model predicate>`. Her objects were handed on meanwhile, and the job committed with the heir's row deleted and hers kept. By reading, each later run of a schedule does the same, and so does a view that filters by `current_user`.

`JobOwners.reassign` restarts the job as the heir. Since [A1](A1-schedule-changes-heirs-tables.md) its names keep their meaning, but `Scope.currentUser` is whoever runs it.

**Fix.** A hand-over records the job's author. An `UPDATE`, `DELETE` or `MERGE` that then reads `current_user` as another user fails with 55000, and changes nothing. One that only adds rows goes on as the heir.
The test deleted the heir's row before the fix.

**Rejected.** Keeping the author's name would let the heir's schedule read her rows of a filtered view for good.

**Cost.** A handed-over `UPDATE` that only records who ran it must be submitted again too. Jobs that an earlier release handed on have no author, and are not checked.

**Since then** a run [keeps its submitter](../../what-a-job-sees.md), so the test's job deletes her row and commits. The 55000 remains for a schedule's later runs.
