# Z3192. A resumed job reads later content through a dropped view
Status: open
Found by: a developer (a model), reviewing the fix of Z2603
Test: `WithdrawnAccessTest.aResumedJobReadsNoLaterContentThroughAViewThatIsGone`

A job failed for a missing file. Its view was dropped, the file was then written, and the resumed job read it and committed. The case of PostgreSQL was only read.

[Z2603](Z2603-dropped-view-lends-new-rows.md) leaves jobs out, so that a view which is merely made again fails none. No fix was tried.
