# Z1350. EXPLAIN takes `unnest` to give ten rows
Status: fixed
Found by: an independent tester (a model)
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

100 tickets by 500 unnested labels were priced at 1,000 calls, and made 50,000. EXPLAIN now follows the length of a literal or collected array.
