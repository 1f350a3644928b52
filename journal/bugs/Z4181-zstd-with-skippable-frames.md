# Z4181. A zstd file with skippable frames is refused
Status: open
Found by: an independent tester (a model), on the fix of Z3548
Test: `LakehouseTest.aSkippableFrameOfZstdIsSkipped`

Files from `pzstd` begin with such a frame, so they are read as text and fail with 22P04. One that follows a usual frame gives 58030. Neither `Unpacking` nor `ZstdFrames` knows their mark. 0.4.0 does the same. No fix was tried.
