# Z5000. A load records its files by a second outcome of its predicate
Status: fixed
Found by: an independent tester (a model)
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

With `WHERE ai_filter(filename, ...)`, the write asked the model, and a second query then asked again to find which files to record. If another session replaced the answer in between, or it expired, a file was lost or loaded twice.

Under [the declared rules](../../which-files-load.md) the files are chosen once, before the write, and no model may judge a path.
