# U1. One large JSON document or workbook ends the coordinator
Status: fixed
Found by: an independent tester (a model), on loading files, and again on stress (H14)
Test: `WorkbooksTest.aWorkbooksTextsAreNotHeldInMemory`, `TextFilesTest.aJsonRowIsNoLongerThanACsvRecordMayBe`

A workbook of 12 MB, or one JSON object of 147 MB, filled the heap while the statement was bound. A workbook and all its texts were held in
memory, and each sampled JSON row was made into a tree.

A workbook and its texts now go to unnamed files in Java's temporary directory, and may each have 2 GB. A JSON row fails with 54000 once it
passes the 16 million characters that the manual allows a record, and the sample skips nested values.

The cost: a workbook needs that much temporary disk, and each text is a read from it. A JSON row past the limit, which could load on a large
heap, is refused.
