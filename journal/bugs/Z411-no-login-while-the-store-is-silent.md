# Z411. Nobody can log in to see why a job waits while the store is silent
Status: open
Found by: a reviewer (a model), on where the manual is weaker than the promises
Test: `SilentCatalogTest.anAdministratorCanLogInToSeeWhatJobsWaitFor`

A job that does not advance must say why. With MinIO frozen, an open session read `system.jobs` in 0.2 s, but a new connection was closed after 30 s.

`Logins.verifier` reads the newest catalog. The catalog as last read would do for the password, but could admit a user who has been dropped since, which another promise forbids.
Such a session would have to be checked against the other coordinators' catalogs, as [S2](fixed/S2-revoke-ignored-without-the-store.md) does for running statements. That was thought through, and not built:
it would still admit an old password if the coordinator that changed it has died, or if `reset-admin-password` did, and so trade this bug for a hole in security.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
