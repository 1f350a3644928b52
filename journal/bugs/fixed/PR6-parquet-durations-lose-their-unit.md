# PR6. Parquet durations lose their unit
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `UnchangedValuesTest.arrowsDurationsAndPeriodsKeepTheirUnits`

Only the footer's `ARROW:schema` says that an integer is a duration or a period, so 90 minutes was 5400000000000 in one file and 5400000000 in the next. `ArrowTypes` now reads that schema, at any depth.
