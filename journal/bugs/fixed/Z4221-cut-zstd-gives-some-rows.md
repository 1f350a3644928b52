# Z4221. A cut zstd file gives some of its rows and no error
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.zstdThatIsCutWithinAnyFrameFails`

A frame of `zstd --long`, a skippable frame and a cut frame gave 23,192 of 30,000 rows. 0.4.0 refuses the file, whole or cut, so this came with the fix of Z3548.

`ZstdFrames` did not know the skippable frame, and passed on all the rest for the decoder to judge, which took the end for a clean one.
It now drops such frames ([Z4181](Z4181-zstd-with-skippable-frames.md)), and itself fails when the input ends within a frame, so that no longer rests on a decoder. The test was seen to fail first. It cost nothing.
