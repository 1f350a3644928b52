# V4. The console sends a stopped statement, and it commits
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aWriteThatIsStoppedWhileOfflineIsNeverSent`

**How it showed.** Run and then Stop were pressed while the browser was offline. Once it was online again, the `INSERT` was sent and committed.

**Cause.** `query.js` repeats `query` and `result` until they are answered, but sends `stop` only once.

**Fix.** After Stop the page never sends the statement, and repeats the stop until it is answered. The coordinator records a run that was stopped before it came as cancelled.
