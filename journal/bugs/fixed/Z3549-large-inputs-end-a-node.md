# Z3549. Thirty reads of large inputs at once end a node
Status: fixed
Found by: the test suite
Test: `OutsideInputsTest.itRunsOrFailsAlone`

On nodes of 1 GB, thirty reads ended the coordinator for CSV fields of 10 MB or 1,500 columns, and the worker for Parquet lists of a million numbers. Thirty `read_file` calls of 24 MB failed a bystander's query.

**Fix.** [Large steps take turns](../../large-steps.md). The tests were seen to fail first. No tester has tried the fix.
