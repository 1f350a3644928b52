# Z6006. A fallback model that writes a worker's first replies is stored as the model
Status: open
Found by: a reviewer (a model), on the manual
Test: `OddGatewaysTest.aFallbackThatWritesTheFirstRepliesIsNotStoredAsTheModel`

Without `served_as`, each worker learns from its first replies under which name the gateway answers. If the gateway is using a fallback just then, that name is learned, and its answers are stored as the model's. Each restart of a worker opens the gap again.

No fix has been tried. The name should be learned once for the cluster and committed to the catalog, and answers under a learned name should go once another is declared.
