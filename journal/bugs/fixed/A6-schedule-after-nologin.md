# A6. A schedule submitted just after NOLOGIN or DROP USER stays active

Status: fixed
Found by: an independent tester (a model), on grants, logins and the audit
Test: `JobNamesTest.aScheduleIsNotStoredForAUserWhoMayNoLongerLogIn`

The statements about jobs commit straight to the catalog, and did not check the login there as a transaction does.

Their commit now does, by the user's id. It is thus either refused, or comes before the commit that locks the user out, which
pauses the schedule. No id has to be stored with the job.
