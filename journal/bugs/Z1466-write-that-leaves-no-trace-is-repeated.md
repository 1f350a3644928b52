# Z1466. An export or a new table that leaves no trace can be written again
Status: open
Found by: an independent tester (a model), on reading the design
Test: `FileExportTest.aRepeatedRequestDoesNotBringBackANewFileThatAReaderTookAway`

The cases are in [the design's page](../commits-outside-the-store.md). A job that is resumed from a backup also creates its table again if that was dropped with a purge. No table gets its rows twice.

The worst case is closed: a frozen coordinator that woke sent its small export to S3, over a newer file. An export now replaces only the version that its attempt recorded
(`FileExportTest.aCoordinatorThatWakesLateDoesNotReplaceANewerFile`, and `S3StoreTest.anUploadReplacesOnlyTheVersionThatItExpects` on MinIO).

**Limits for exports.**
- A name whose file was taken away looks like one that never had a file, so a late or repeated request creates it again. No file is lost.
- S3's condition compares ETags, which are usually hashes of the content. A coordinator that freezes between its last look and its PUT can still replace a newer file that has exactly the bytes of the old one.
  On a service that ignores the condition, it can replace any.
