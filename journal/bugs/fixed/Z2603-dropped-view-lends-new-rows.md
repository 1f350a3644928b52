# Z2603. A transaction reads new rows through a dropped view
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `WithdrawnAccessTest.aTransactionReadsNoFileThroughAViewThatIsGone`

Under `REPEATABLE READ`, a view's text came from the snapshot, while the catalog's table was read as it was now. A reader so got rows that were added after the view was dropped or narrowed.
`StaleViews` now fails a statement with 40001 if it borrows a catalog's table, an external table, files or a location through a view that has changed.

Jobs are left out. They pin their lakes' snapshots and lists of files, and copy PostgreSQL's rows as they start. Failing them would lose a night's work to a view that was only made again.
So a job that was stopped before its copy, or that reads a location's files, can still read later content when it is resumed. `REVOKE` stops that.

No tester has tried to break the fix yet.

Fixed later: [Z3192](Z3192-job-reads-through-a-dropped-view.md). A resumed job reads later content through a dropped view.
