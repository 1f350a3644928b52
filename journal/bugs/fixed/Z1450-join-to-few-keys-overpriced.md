# Z1450. `EXPLAIN` prices a join to a few keys for the whole table

Status: fixed
Found by: a developer (a model), on EXPLAIN's prices
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

Keys were taken to be foreign keys, so 300 rows joined to 30 of their ids were priced at 300 calls. Where one side's sample holds its whole table, `SampledKeys` now counts the matches in the other side's sample. Plans do not use that count.
