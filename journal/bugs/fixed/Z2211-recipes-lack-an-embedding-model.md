# Z2211. The recipes use a model that they never make
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `ManualTest.theRecipesRunAfterTheFirstQuery`

Nine statements failed for a reader who had followed only the first query. `ManualTest` gives each page a cluster with every kind of model, so it did not notice.

The page now gives the statement, and a test runs both pages in turn. That test was written with the fix.
