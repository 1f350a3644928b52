# Z3345. An old file that a filter keeps out stops later loads
Status: open
Found by: an independent tester (a model), on the fixes of loads
Test: `FilteredLoadsTest.theHeaderOfAFileThatIsKeptOutStopsNoLoad`

Under `filename NOT LIKE '%test%'`, a CSV feed lost one column and later gained another. Every load then failed with 22P04 on the old, excluded file. 0.4.0 loaded all the others.

Since the fix of [Z2201](Z2201-skipped-files-count-as-loaded.md) the file stays new. `LIKE` does not prune it from the scan, so `CsvFile.lines` compares its header with the feed's last one.
The load records nothing, so no row is lost. `union_by_name => true` skips the comparison.

No fix has been tried. The reader would have to know which files the statement lets in, and that is found only after their source is fixed.
