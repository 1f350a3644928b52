# Z2755. RESUME of an export job fails another export of that file
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `FileExportTest.behindALinkATakeoverStopsTheFrozenRunAndNoOtherWriter`, `OpenExportsTest.itsNextRunFinishesTheUploadAndADropAbortsIt`

Each later run discarded every unfinished upload of its path. A job now notes its own uploads, and discards only those, once it has committed or is dropped. The tests need the new interface, so they were not seen to fail. The tester's script now passes. No tester had tried the fix when this was written.
