# Z4241. The data check for `only_new` doubles the rows of files that are not loaded yet
Status: fixed
Found by: an independent tester (a model), on the upgrade from 0.4.0
Test: `ManualTest.examplesRun` runs the page's SQL, but on no spoiled table

A file that arrived after the last load showed as missing. Its rows were inserted as the page said, and the next load added them again. The page also never said to delete wrong rows.

[It](../../../docs/operate/upgrading.md#comparing-a-table-with-its-files) now stops new files, runs the load once, and then compares in both directions. On a store of 0.4.0 that had a skipped file and a new one, those steps left each row once.

**Cost.** Deliveries must pause during the check.
