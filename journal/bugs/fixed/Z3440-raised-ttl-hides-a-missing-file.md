# Z3440. After `cache_ttl` is raised, a missing file of answers is silent
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `ExpiryTest.aRaisedTtlKeepsEarlierAnswers`

The manifest forgot a file at the expiry in its name, though a raised setting kept it in use. Its loss then passed `verify`, and 50 of 50 rows got replaced answers.

The manifest now forgets nothing by the time. The sweep takes an expired file out of it before deleting it, as a merge does. A manifest of an earlier release goes by names until it is first written again. The test was not run on the old code. The finder's script passes. No tester has tried this.
