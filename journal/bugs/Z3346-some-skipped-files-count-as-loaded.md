# Z3346. Some files that a filter skips are still recorded as loaded
Status: open
Found by: an independent tester (a model), on the fixes of loads
Test: `FilteredLoadsTest.aSecondReadingThatOnlyChecksRowsRecordsNoFile`

The fix of [Z2201](Z2201-skipped-files-count-as-loaded.md) misses three forms. In them, as in 0.4.0, a folder that the condition keeps out is recorded, and never loads.

- The call is read again in a check of rows or a count, as in `day < 2 AND NOT EXISTS (SELECT FROM n c WHERE c.id = n.id ...)`. `AdmittedFiles` takes that reading to let in every file. The test shows this form.
- The call is under `LATERAL`, and its condition uses an outer value, which `Route` does not know at that point.
- One subquery tests both a folder and a row's column, as in `(day, id) IN (SELECT ...)`.

No fix has been tried. Ignoring every second reading is unsafe: a file that it alone uses would take effect in each later load, much as in [Z3340](Z3340-newest-snapshot-walks-backwards.md).
