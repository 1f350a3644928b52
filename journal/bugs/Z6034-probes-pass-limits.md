# Z6034. Probes come on top of limits and budgets
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `UndeclaredNamesTest.probesForANameAreInsideTheBudget`

Probes for a model's name or sight are billed on top of a `LIMIT` and of budgets, about four for each worker. Declare `served_as` and `vouch_for`.

**Cause.** Each worker probes for itself, and `NameCheck` exempts that from the budget.

No fix has been tried.
