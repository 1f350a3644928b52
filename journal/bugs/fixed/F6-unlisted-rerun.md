# F6. A write that runs again at Sync, or before a SET, escapes its budget, its timeout, REVOKE and the history

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `RebindingTest.aStatementThatRunsAgainBeforeASetKeepsToItsBudget`, `RebindingTest.statementsThatRunAgainKeepTheirOwnSamples`

The write was repeated under the activity of the `SET` or the Sync, which nothing listed or watched, and which had spent nothing.

`PortalRunner.repeat` now begins a listed activity for each statement, with its own timeout and what it has spent so far. Each run
leaves a record under the same id.
