# Z523. With `agreement`, texts that differ only in numbers miss it
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `LearnerTest.itHoldsWhereHalfTheTextsDifferOnlyInNumbers`

With `agreement => 0.98` on 12,000 rows, half of one template, five runs of six committed at 97%. On 60,000 rows the audit failed the queries, and jobs paid for every row.

Such texts have equal margins. `Learner.leastSure` took ties in the sample's order, so it trained on the calibration rows first. Those then could not be wrong, and the thresholds came out too low. Ties now go by the text's hash.
The finder's scripts then gave 100% in six runs, and 99.1% and 99.5% on 60,000 rows.

**Cost.** Such rows are now asked about, as the promise needs.
