# Z3050. After a failed first `cluster up --store`, a retry serves a new, empty store
Status: open
Found by: an independent tester (a model), on the operator's tools
Test: `ClusterCommandTest.aRetryOnAnotherPortDoesNotMakeAnotherStore`

The first start failed on a taken port. A retry with only `--port` succeeded on `DIR/store`, and did not say so. `ClusterCommand.Up` drops all options of a failed first start, so that a wrong one does not stick.

It should keep the store unless that was the fault. No fix has been tried.
