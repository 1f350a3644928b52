# Z4100. A job of 0.4.0 whose filter orders an enum moves to a later snapshot
Status: fixed
Found by: an independent tester (a model), on the fixes of upgrades
Test: `PostgresCatalogTest.anOlderCopyIsOrderedOnlyByLabelsThatFitIt`

The fix of [Z3540](Z3540-older-job-orders-an-enum-as-text.md) caused it. The labels change the filter that is sent, and so the copy's key. A job with `p > 'low'` copied again, and committed 12 rows where its snapshot had 14.

The old copy lacks rows, since the server compared texts, and its snapshot is gone. So no run can give the right rows.

**Fix.** `UnlabelledCopies` also plans such a job without labels. If that plan has a copy which the right plan cannot use, the job fails with 55000. **Cost:** it must be submitted again. Its answers stay stored.

The tester's script, with a real 0.4.0, now gets that error. The test was not seen to fail for this reason.
