# G21. A statement that would meet `max_model_cost` exactly can hang

Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `StatementLedgerTest.aRequestThatMeetsTheBudgetExactlyIsGrantedOrRefused`

Granting and refusing added the same amounts in different orders, and in floating point both tests could be false.

Granting now allows a billionth more than refusing, so the two overlap and nothing waits between them. Counting money in whole
units would have changed stored figures.
