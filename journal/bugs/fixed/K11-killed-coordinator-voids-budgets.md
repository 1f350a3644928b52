# K11. A killed coordinator voids budgets

Status: fixed
Found by: an independent tester (a model), on what the manual admits; again, as P3, on a record checked against every promise
Test: `LostSpendingTest.aKilledCoordinatorVoidsNoLimit`

A job with `max_model_calls = 6000` sent 11,800 requests. Money was granted from memory and saved up to 5 s later, and a lost
coordinator's daily reservation was forgotten.

`JobBudget` now writes a ceiling for the run's epoch before anything is granted under it. Other runs count it as spent until that
run ends in order. `DailyLimits` does the same with a lost coordinator's reservation. That was half of the day's money, so both
are now four times what the nodes hold, and at least 1% of the limit.

Cost: a commit every second or two while a limit binds, a short ramp at the start, and a pause while the store is silent. A crash
forfeits the unspent part, so a job can fail with 53400 under its budget, by [as much as half](Z125-crash-forfeits-whole-budget.md).
