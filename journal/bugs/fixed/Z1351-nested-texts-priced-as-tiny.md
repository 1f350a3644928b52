# Z1351. EXPLAIN takes the texts in a JSON array to be tiny
Status: fixed
Found by: an independent tester (a model)
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

Comments of 4 kB from `jsonb_array_elements` were priced at 41 tokens each. EXPLAIN now runs the function on its sample.
