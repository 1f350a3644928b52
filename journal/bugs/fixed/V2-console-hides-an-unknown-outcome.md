# V2. The console does not say that a write may have committed
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteWhoseCoordinatorDiesMayHaveCommitted`

**How it showed.** When its coordinator died during a write, the page said "Your session has ended" and wiped the SQL, whether or not the write had
committed.

**Cause.** On a 401, `api.js` calls `forgetUser` without regard to a run that is open.

**Fix.** When a sign-in ends while a Run has no outcome, the page says that the statement may have committed, or may yet. It says the same after Stop while nobody answers.
