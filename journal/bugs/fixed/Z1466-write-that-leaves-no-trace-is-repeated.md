# Z1466. An export that leaves no trace can be written again
Status: fixed
Found by: an independent tester (a model), on reading the design
Test: `FileExportTest.aRepeatedRequestDoesNotBringBackANewFileThatAReaderTookAway`, `S3StoreTest.anExportLandsAtMostOnce`

A name whose file was taken away looked like one that never had a file, so a late or repeated request created it again. And S3's condition compares content,
so a late PUT could replace a newer file that had the old one's bytes, or any file on a service that ignores the condition.

Every export is now finished through a token that landing uses up: see [the design](../../commits-outside-the-store.md). The first test was an expected failure until then. No tester had tried the fix when this was written.

A catalog has no such token for a new table. That part is now [Z3122](../Z3122-dropped-table-is-created-again.md).
