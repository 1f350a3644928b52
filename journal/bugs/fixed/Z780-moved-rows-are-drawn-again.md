# Z780. A view's proxy is tested on other rows once their file has been rewritten
Status: fixed
Found by: a developer (a model), while fixing Z521
Test: `ProxySamplesTest.aViewsRowsKeepTheirDrawsWhenTheirFileIsRewritten`

A view of 12,000 rows in one file had `agreement => 0.9`. Deleting one row rewrote the file, and the next refresh made 686 calls. No label changed.
A row's draw follows its file and position, so moved rows enter the calibration sample anew. It costs at most that sample, 20,000 calls, and only if some text has changed too.

**Fix.** Rows are drawn by [an identity that rewrites keep](../../row-identity.md).
