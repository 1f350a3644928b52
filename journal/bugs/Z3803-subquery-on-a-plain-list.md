# Z3803. A subquery or join on a group's plain list spares no calls under a LIMIT
Status: open
Found by: an independent tester (a model), on LIMIT
Test: `MovedCallsTest.aSubqueryOnAPlainListSparesOtherGroupsUnderALimit`

`LIMIT 1` made 10,000 calls for a group of 20, as in 0.4.0. All the lists of a group must have one order, so a plain list is collected with the one that takes answers. A test of it then waits for them.
Z3720 steps back only for a `HAVING`, and the streaming plan asks first too. No fix was tried.
