# Z1352. EXPLAIN overprices labels from `array_agg(DISTINCT ...)`
Status: fixed
Found by: an independent tester (a model)
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

The list was taken to hold every row, so the price was 110 times too high. `DISTINCT` and `FILTER` now count.
