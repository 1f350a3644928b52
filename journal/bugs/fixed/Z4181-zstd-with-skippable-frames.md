# Z4181. A zstd file with skippable frames is refused
Status: fixed
Found by: an independent tester (a model), on the fix of Z3548
Test: `LakehouseTest.aSkippableFrameOfZstdIsSkipped`, `LakehouseTest.skippableFramesMayStandAroundAnyFrame`

Files from `pzstd` begin with such a frame, so they were read as text and failed with 22P04. One that followed a usual frame gave 58030. 0.4.0 does the same.

`Unpacking` now knows their mark, and `ZstdFrames` drops them. A file that ends within one fails, where one that ended within its mark used to pass for whole. The tests were seen to fail first. It cost nothing.
