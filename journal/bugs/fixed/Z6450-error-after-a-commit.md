# Z6450, Z6613. A write commits and then reports XX000
Status: fixed
Found by: two independent testers (models), on queries and on row policies
Test: `RowPoliciesTest.aStatementWhoseHiddenRowsArePlannedAwayEndsAsAnyOther`, `AfterCommitTest`

`INSERT ... WHERE 'all' = 'all' OR id IN (SELECT ... FROM tickets)`, with a policy on `tickets`, stored its row and reported an internal error. The statement then stayed among the running ones, and `system.query_plans` failed for administrators too.

**Cause.** There were two. A statement with hidden rows is shown the plan for tables of a nominal size. When constants removed the barrier, that tree was given the counts of the plan that ran, which had more nodes.
And the record, which prints the plan, is made after the commit, where any failure reached the client.

**Fix.** A nominal plan never shows counts. Each step between a commit and its reply was then read:

| step | now |
|---|---|
| The follow-ups of definitions, the audit record after another system's commit, noting temporary tables, and closing portals and the snapshot | `AfterCommit` turns a failure into a warning, and runs the rest. It replaces two separate handlers |
| Closing the execution, settling the daily limit, and the record | `StatementTracker.end` logs a failure, and always removes the statement |
| The plan's text, also in a listing | A failure leaves one line in its place, and the record is still made |
| The rows of `RETURNING` | Unchanged: they are encoded once before the commit |
| Telling a job's holder, and deleting its files | Unchanged: they already ignore failures |

Both tests were seen to fail first.

For Z6454, the record no longer makes a nominal plan that a cancel has interrupted, and the printer finds the shared fragments once.

**Cost.** `EXPLAIN` has no counts for a statement that names hidden rows, even if it does not need them.
