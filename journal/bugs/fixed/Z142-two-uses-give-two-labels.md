# Z142. With `agreement`, two uses of a WITH query give one row different labels
Status: fixed
Found by: an independent tester (a model), on analysts' answers
Test: `ProxyTest.allUsesOfACallGiveARowOneLabel`, `ProxyTest.usesWithTheSameRowsShareAProxyAndOtherColumnsKeepTheirs`

Each use had its own copy of the call, and each copy was judged alone, so one got a proxy and the other asked the model. Before the fix all three of the first test's queries returned rows.

`RivalSites` now finds the sites that put one question to one table's column, however they came to be in the plan, which covers views too. If their rows are the same they share one proxy, which is obtained once. Otherwise none has one.
Following only the planner's own copies would have missed a view or a subquery that is written twice.

It costs the proxy's saving for such statements. Storing the labels in a table first keeps it.
