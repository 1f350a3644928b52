# Z3020. After one large JSON object, `only_new` drops the rows of other arrays
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `OnlyNewTest.anExportOfAnySizeIsUnwrappedOnlyByTheOption`

The first load found its rows under `created`. Later files' rows under `updated` were skipped, and the files counted as loaded. The feed handed its array on as if the user had named it, which turned off the check for other arrays of objects.

**Fix.** An array that the call itself does not name is always checked. A flag in the feed was not added, since the feeds of 0.4.0 could not have it. **Cost:** a load that named `records` only once must go on naming it, if its files have other arrays of objects or several outer objects.

The test was seen to fail first. No tester had tried the fix when this was written.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
