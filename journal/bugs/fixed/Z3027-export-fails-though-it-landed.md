# Z3027. COPY TO fails with 58030, though it has replaced the file
Status: fixed
Found by: an independent tester (a model), on files and clients
Test: `OpenExportsTest.aStatementSaysThatItIsInDoubtAndLeavesNoRequestThatCouldLandLater`

A completed upload counted only once a HEAD had shown it, so every large export failed with keys that may not read. A lost reply was passed on as a plain error too.

A completion that names the object now counts for an export, and an unclear one gives 08007. The test was written with the fix. The tester's script now passes. No tester had tried the fix when this was written.
