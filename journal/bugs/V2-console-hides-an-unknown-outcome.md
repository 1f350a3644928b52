# V2. The console does not say that a write may have committed
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteWhoseCoordinatorDiesMayHaveCommitted`

**How it showed.** When its coordinator died during a write, the page said "Your session has ended" and wiped the SQL, whether or not the write had
committed.

**Cause.** On a 401, `api.js` calls `forgetUser` without regard to a run that is open.

**A fix would** keep the open run's id across the sign-out, and say that its statement may have committed. None has been tried.
