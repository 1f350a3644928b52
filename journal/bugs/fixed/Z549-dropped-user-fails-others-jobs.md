# Z549. `DROP USER` fails other users' jobs that read the user's dropped view, or whose default privileges named the user
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `JobsAcrossChangesTest.aJobStillReadsTheDroppedViewOfADroppedUser`, `JobsAcrossChangesTest.aJobCommitsThoughADefaultGranteeOfItsTableWasDropped`

Bo's job reads Ana's view, which she granted to him. After `DROP OWNED BY ana` it goes on and commits. With `DROP USER ana` too it fails with 42704, and every `RESUME JOB` gives `role "ana (dropped)" does not exist`. A job on her dropped table commits.
`AccessCommands.dropRole` makes the dropped view's owner "ana (dropped)", and `Need.Lent.check` calls `Principal.of`, which requires the role. `Need.Copy.mayReadAll` has a fallback for dropped roles, which this check lacks.
The first failure comes from the watch of [Z545](Z545-handed-on-view-fails-others-jobs.md), so the test cancels the job first, and shows the refused resume.

Also, Bo has `ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ana`, and a running `CREATE TABLE AS` job. After `REASSIGN OWNED`, `DROP OWNED` and `DROP USER` of Ana, it fails with 42704. Here `RESUME JOB` commits.
`RelationCommands.register` requires every grantee of the new table to exist at the commit. The finder suggests that the grant be left out instead, or that the job go on by itself.

**Fix.** A dropped role keeps the dropped relations that bear its name, and what everyone has. So its view still lends its own table, and no table whose grant it lost.
A new relation's grants to a role that has been dropped or replaced are left out at the commit.
