# Z3046. A node does not keep its last good key or authorities
Status: open
Found by: an independent tester (a model), on the operator's tools
Test: `ConnectionsTest.theLastGoodAuthoritiesOutlastTheirFile`

Three changes of files failed calls with 39000. The test shows the first.

- A `ca_file` was missing after its gateway had been idle. The last good authorities are kept by a `Connector`, which an idle gateway drops. Batches keep none.
- A new `ca_file` had the old one's time, which is all that `Connector.refreshTls` compares.
- An `api_key_file` held half a key for 10 s. Any printable text passes for a key, and a 401 does not bring the former one back.

Authorities should be kept for the whole node, as keys are, and compared by content. No fix has been tried.
