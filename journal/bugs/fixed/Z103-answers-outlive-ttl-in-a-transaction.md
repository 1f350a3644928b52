# Z103. Inside a transaction, stored answers outlive cache_ttl
Status: fixed
Found by: an independent tester (a model), trying to break the fixes of stored answers
Test: `OutcomesTest.ageCountsFromAStatementsStartAndNotFromItsTransactions`

The fix of [G22](G22-answer-expires-in-a-statement.md) caused it, by measuring age at `now()`, which is the transaction's start. Only a job's first run now does that.
