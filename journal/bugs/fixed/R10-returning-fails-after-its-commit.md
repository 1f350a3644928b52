# R10. RETURNING can fail after its commit
Status: fixed
Found by: an independent tester (a model), on the design
Test: `MessageOrderTest.aRowThatCannotBeSentFailsItsWriteBeforeTheCommit`

The rows of `RETURNING` are held until the commit, and were encoded only after it. A time that the session's zone cannot show, or a result too large for the console (V3), then gave an error for a write that had
committed. The client now encodes the held rows once before the commit, and throws them away (`Client.checkRows`). That encodes up to 1 MB twice. That time still gives XX000, but nothing is written.
