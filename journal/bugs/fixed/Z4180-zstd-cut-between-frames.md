# Z4180. A zstd file that is cut just into a later frame gives part of its rows
Status: fixed
Found by: an independent tester (a model), on the fix of Z3548
Test: `LakehouseTest.zstdThatIsCutInTheMarkOfALaterFrameFails`

Of two frames of 300 rows, cut one to three bytes into the second, a read gave 300 rows and no error. The decoder takes fewer than four bytes for the file's end. 0.4.0 does the same.

`ZstdFrames` now fails where a frame's mark begins and is not whole. It costs nothing, and the test was seen to fail first. No tester has tried the fix.
