# Z547. After REASSIGN OWNED, a job's `current_user` is the heir, whose rows it deletes
Status: open
Found by: an independent tester (a model), on the operator's tools
Test: `CurrentUserOfJobsTest.itSparesThoseOfTheUserToWhomItIsHanded`

A user's job ran `DELETE ... WHERE author = current_user AND <a model predicate>`. Her objects were handed on meanwhile, and the job committed with the heir's row deleted and hers kept. By reading, each later run of a schedule does the same, and so does a view that filters by `current_user`.

`JobOwners.reassign` restarts the job as the heir. Since [A1](A1-schedule-changes-heirs-tables.md) its names keep their meaning, but `Scope.currentUser` is whoever runs it.

It was found after the last change of behaviour, and no fix was tried. Two were weighed. Keeping the first user's name would let the heir's schedule read her rows of a filtered view for good. Failing a handed-over job that reads `current_user` is safe, and is the likelier fix, but also stops schedules that only record who ran them.
