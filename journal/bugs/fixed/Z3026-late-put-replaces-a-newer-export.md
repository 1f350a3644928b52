# Z3026. A statement's late PUT replaces a newer export
Status: fixed
Found by: an independent tester (a model), on files and clients
Test: `OpenExportsTest.aStatementSaysThatItIsInDoubtAndLeavesNoRequestThatCouldLandLater`, `S3StoreTest.anExportLandsAtMostOnce`

A proxy held the PUT of a small `COPY TO`. The client sent it again, a second export followed, and then the first request arrived. Only jobs had a condition on theirs.

Every export to S3 is now a multipart upload, which lands once ([Z1466](Z1466-write-that-leaves-no-trace-is-repeated.md)). The test was written with the fix. The tester's script now passes. No tester had tried the fix when this was written.
