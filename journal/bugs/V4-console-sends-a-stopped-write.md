# V4. The console sends a stopped statement, and it commits
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteThatIsStoppedWhileOfflineIsNeverSent`

**How it showed.** Run and then Stop were pressed while the browser was offline. Once it was online again, the `INSERT` was sent and committed.

**Cause.** `query.js` repeats `query` and `result` until they are answered, but sends `stop` only once.

**A fix would** remember the Stop, send no `query` after it, and repeat `stop` until it is answered. None has been tried.
