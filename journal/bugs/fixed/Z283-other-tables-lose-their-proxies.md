# Z283. Calls on two tables lose their proxies if one text comes from an aggregate
Status: fixed
Found by: an independent tester (a model), on the fix of Z142
Test: `ProxyTest.usesWithTheSameRowsShareAProxyAndOtherColumnsKeepTheirs`

The fix of [Z142](Z142-two-uses-give-two-labels.md) caused it. A text that it could not trace to a column counted as every column, and the test's plans said "more than one set of rows".
It now traces a text through every kind of step, and texts that come from no table are rivals only of each other.
