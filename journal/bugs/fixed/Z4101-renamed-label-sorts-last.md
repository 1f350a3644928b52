# Z4101. A job of 0.4.0 sorts a label last that was renamed after its copy
Status: fixed
Found by: an independent tester (a model), on the fixes of upgrades
Test: `PostgresCatalogTest.anOlderCopyIsOrderedOnlyByLabelsThatFitIt`

The fix of [Z3540](Z3540-older-job-orders-an-enum-as-text.md) ordered an old copy by today's labels. Once `low` was called `minor`, it ranked after `high`.

**Fix.** If such a job orders an enum, it first reads the distinct values of its copy's enums, and fails with 55000 if one is no label. **Cost:** a scan of those columns in each run.

Labels that have swapped their names look like labels that never changed, in the copy and on the server alike.

The tester's script, with a real 0.4.0, now gets that error. The test was not seen to fail for this reason.
