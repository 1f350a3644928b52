# C26. The old proxy outlives model_cache = 'off'
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `ProxyTest.oneThatIsLearnedAfreshReplacesTheEarlierOnes`

A statement takes the first proxy for its rows, so that a job's runs all use one. After a rerun with `'off'`, that was the one learned from the replaced answers.

A statement under `'off'` now leaves a marker before it learns. Statements that begin after the marker ignore the question's earlier proxies, and a job that began before keeps its own.
