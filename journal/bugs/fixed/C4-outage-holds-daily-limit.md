# C4. A job in an outage holds its user's whole daily limit

Status: fixed
Found by: an independent tester (a model), on the call path
Test: `LostSpendingTest.aJobInAnOutageLeavesItsUsersMoneyToOtherStatements`

An account asked for 1,024 worst cases whenever rows waited, even if none could be sent.

How far it asks ahead now follows its pace. That halves at each report down to two requests, and grows fourfold when it runs
short.
