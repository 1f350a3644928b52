# Z3050. After a failed first `cluster up --store`, a retry serves a new, empty store
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `ClusterCommandTest.aRetryOnAnotherPortDoesNotMakeAnotherStore`

The first start failed on a taken port. A retry with only `--port` succeeded on `DIR/store`, and did not say so. `ClusterCommand.Up` dropped all options of a failed first start, so that a wrong one does not stick.

**Fix.** It keeps the store. One that could not be opened was never saved, so that does not stick. The tests were seen to fail first. No tester has tried the fix.
