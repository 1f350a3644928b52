# Z1281. A view that tests `is_superuser` gives its rows to a demoted administrator's job
Status: fixed
Found by: an independent tester (a model)
Test: `JobsAcrossChangesTest.aDemotedUsersJobCannotReadAViewThatTestsIsSuperuser`, `JobsAcrossChangesTest.aDemotedUsersJobStillReadsAViewThatTestsAnotherSetting`

With `current_setting('is_superuser') = 'on'` in another user's view, a job could be resumed after `NOSUPERUSER` and still got the rows, against promise 10.
The setting is made at login and a job keeps it. Reading it touches no built-in table, so [Z940](Z940-view-tests-a-revoked-group.md)'s fix required nothing.

**Fix.** If another user's view finds the setting on, `TestedPrivileges` makes being an administrator a required privilege. That also refuses an ordinary heir, and a session that was opened before the demotion.

**Rejected.** Answering from the newest catalog would change a job's rows halfway. Counting every `current_setting` would stop jobs whose views read only the time zone.
