# Z3345. An old file that a filter keeps out stops later loads
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `FilteredLoadsTest.theHeaderOfAFileThatIsKeptOutStopsNoLoad`

Under `filename NOT LIKE '%test%'`, a CSV feed lost one column and later gained another. Every load then failed with 22P04 on the old, excluded file, which has stayed new since the fix of
[Z2201](Z2201-skipped-files-count-as-loaded.md). `LIKE` does not prune it from the scan, so its header was compared with the feed's last one. No release did that.

The write's scans are now told which files it keeps out, and do not compare those. The test was seen to fail first. No tester has tried the fix.

Fixed later: [Z3502](Z3502-file-that-a-model-keeps-out-stops-loads.md).
