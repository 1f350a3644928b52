# V7. A duplicated console tab runs a write twice
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aRunThatIsRepeatedAfterAnotherTabsRunsOnce`

**How it showed.** The reply to one tab's `INSERT` was lost, and its duplicate ran `SELECT 1` before the first asked again. The row was inserted
twice.

**Cause.** The two tabs have one sign-in, and `QueryBox` knows only the id of its last run.

**Fix.** A sign-in remembers its last 1,000 runs. The latest keeps its rows, and the others their last tag and their error.
