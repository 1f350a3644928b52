# V1. The console says "session ended" while its write goes on, so the write is repeated
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteWhoseCoordinatorPausesIsNotCalledEnded`

**How it showed.** A session's coordinator was paused for 7 s during an `INSERT` of 600 rows, while the page's calls went through another. The page
signed out. The user saw no rows, ran it again, and ended with 1,200.

**Cause.** `ConsoleApi.route` answers that the session has ended as soon as its coordinator leaves the membership, though the session may live on.

**Fix.** When a sign-in ends while a Run has no outcome, the page says that the statement may have committed, or may yet. The sign-in still ends, since a coordinator that has left the membership cannot be told from a dead one.
