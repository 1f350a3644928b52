# Z545. `REASSIGN OWNED` fails other users' running jobs that read the former owner's views
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `PrivilegesTest.aJobGoesOnWhenAnothersViewThatItReadsIsHandedOn`

Ana owns a table and a view of it, and grants the view to Cy, whose job reads it. `REASSIGN OWNED BY ana TO bo` fails that job with 42501, "permission denied for table", though nobody lost a privilege.
If `DROP OWNED` and `DROP USER` follow at once, the error is 42704. It showed in 10 of 10 cases: `CREATE TABLE AS`, `INSERT`, `CREATE MATERIALIZED VIEW`, and an administrator's refresh of Ana's materialized view.
`RESUME JOB` then commits, except in the case of [Z546](Z546-refresh-names-a-dropped-owner.md). Ana's own jobs, which restart, pass, and so does a job that is cancelled before and resumed after.

If the transaction has changes, as every write has, `Scope.requireWhileRunning` watches both the need and `forOwnerAsSeen()`, which names the old owner. That was meant for a view whose owner the transaction itself changed,
but it is also watched when the seen owner is the committed one. The finder suggests watching it only if the seen owner differs from the committed catalog's at that time.

**Fix.** Another owner is watched only if the transaction's own changes give the view one (`InView.forStagedOwner`).
