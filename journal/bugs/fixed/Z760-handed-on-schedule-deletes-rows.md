# Z760. A handed-on schedule deletes rows by its heir's catalogs
Status: fixed
Found by: a reviewer (a model), tracing the cause of Z630
Test: `JobsAcrossChangesTest.aHandedOnScheduleChangesNoRowsByWhatItsHeirSees`

A schedule deleted the names that `information_schema.tables` did not list. `REASSIGN OWNED` moved the schedule but not its author's grants, so the heir's catalogs listed fewer tables, and the next run emptied the list.

**Fix.** The 55000 of [Z547](Z547-heir-becomes-current-user.md) guarded only `current_user`. It is now raised by `StatementScope.principal`, through which every catalog, system table and catalog function goes.
