# Z546. A refresh job that reads a view cannot resume once its materialized view's former owner is dropped
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `PrivilegesTest.aRefreshThroughAViewResumesAfterItsFormerOwnerIsDropped`

A job refreshes Ana's materialized view, which reads a view. After `REASSIGN OWNED BY ana TO bo; DROP OWNED BY ana; DROP USER ana`, the manual's steps, `WAIT FOR JOB` and every `RESUME JOB` give 42704, `role "ana" does not exist`.
It showed in 3 of 3 runs, for Ana's job and for an administrator's. It passes without `DROP USER`, and if the materialized view reads the table directly.
Also, a refresh job that commits after the hand-over stores the old owner, even a dropped one, as `current_user`. The test shows only the failed resume.

`Scope.currentUser` takes the owner from the view's entry in the job's snapshot, and `Scope.principal` looks that name up in the newest catalog. `StatementCatalog.enter`, for each view or function, `isOpenToUser` and the system tables call it.
A later user of the same name would be taken for the owner. The finder suggests that `currentUser` use `DroppedRelation.lastAccess(catalog, view).owner()`, as `Need.InView` does, and that pieces made under another `current_user` not be reused.

**Fix.** The owner is looked up in the job's snapshot, so neither a drop nor a namesake matters. The stored `current_user` is the owner at `SUBMIT`, by design. See [What a job sees](../../what-a-job-sees.md).
