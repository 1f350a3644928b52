# Z550. After an upgrade, a repeated `SUBMIT` fails if the session set a `search_path` that needs quotes
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `JobsAcrossChangesTest.aSubmitRepeatsAnEarlierReleasesUnderAQuotedSearchPath`

Under b6bea6cd or 26a98fa, run `SET search_path = "$user", public; SUBMIT JOB j AS ...`. After the upgrade the same two statements give 42710, though submitting a name again with the same text should do nothing.
The paths `sales, public` and `public` pass, and so does the repeat under the old release. A script that submits its schedules again at each deployment should meet this too; that was not run.

`JobDefinition.isRepeatedBy` compares the stored texts when `meanings` is null. The old releases stored `$user, public`, and this one stores the quotes. The finder suggests comparing `SearchPath.schemas(...)` of both.
The test rewrites a job's definition into the old form, and runs no old release.

**Fix.** As suggested: the two paths are compared as lists of names.
