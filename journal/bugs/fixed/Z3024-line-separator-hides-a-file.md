# Z3024. A folder or `**` skips files whose names have a line separator
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `PathColumnsTest.aLineSeparatorInANameHidesNoFile`

A pattern became a regular expression whose dot stopped at a line's end. The two expressions that find a pattern's fixed start and a folder's end had the same mistake. All three now take such characters as any other.

The test was seen to fail first. No tester had tried the fix when this was written.
