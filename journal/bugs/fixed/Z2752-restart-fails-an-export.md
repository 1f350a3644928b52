# Z2752. SIGTERM fails an export for good while its bucket answers 503
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `FileExportTest.soIsThatOfANewFile`, `OpenExportsTest.itsNextRunFinishesTheUploadAndADropAbortsIt`

The next run found an open attempt and no file, which a reader might have taken, so it failed with 08007.

It now finishes the same upload ([Z1466](Z1466-write-that-leaves-no-trace-is-repeated.md)), which succeeds only if that has not landed. The tests need the new interface, so they were not seen to fail. The tester's script now passes. No tester had tried the fix when this was written.
