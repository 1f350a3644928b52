# Z74. A job commits a materialized view over a name that no longer exists

Status: fixed
Found by: an independent tester (a model), on the fix of J1
Test: `RebindingTest.aNewViewDoesNotStoreANameThatIsGone`

The moved job found a renamed view under its old name, and stored that. A job that makes or refreshes a materialized view now sees
the later snapshot alone, and fails if a name is gone.
