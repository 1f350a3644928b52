# Z3187. On an upgraded table, a new numbered folder takes other folders' columns
Status: open
Found by: a developer (a model), reviewing the fix of Z2202
Test: `LoadRecordTest.aNewNumberedFolderTakesNoColumnsFromAnEarlierReleasesRecord`

Since [Z2202](Z2202-patterns-forget-or-share-columns.md), a pattern without a feed falls back on the one that 0.4.0 named with its digits folded. A folder that was never loaded finds that too.

No fix was tried. The fallback could require that the record holds a file which the pattern matches.
