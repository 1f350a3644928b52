# Z3192. A resumed job reads later content through a dropped view
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2603
Test: `WithdrawnAccessTest.aResumedJobReadsNoLaterContentThroughAViewThatIsGone`, `WithdrawnAccessTest.aJobGoesOnOnlyOnceItsViewsLendAsMuchAgain`, `PostgresCatalogTest.aResumedJobCopiesNoRowsThroughAViewThatWasNarrowed`

A job failed for a missing file. Its view was dropped, the file was then written, and the resumed job read it and committed.
[Z2603](Z2603-dropped-view-lends-new-rows.md) had left jobs out, so that a view which is merely made again fails none.

`StaleViews` now checks each run that borrows a location, and each copy of PostgreSQL's rows. A view that was made again passes if its text is the same, and its owner and reader still have the privileges.
A job whose copy is made, or that reads only what it has pinned, goes on. A run that is under way is not stopped, as a running statement is not.

Only the first test was seen to fail. No tester has tried the fix.
