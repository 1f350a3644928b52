# Z6016. A user who loses rows through a policy's table reads on
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `RowPoliciesTest.losingARowOfThePolicysTableStopsACursor`

A user who loses rows through a table that a policy reads, or by joining a role, goes on reading them in open cursors and jobs, resumed ones too. `ALTER POLICY` stops those.

**Cause.** A statement's needs include a policy's definition and functions, but not the rows that it reads. Z5866 is the same bug, for `NOT pg_has_role`.

No fix has been tried.
