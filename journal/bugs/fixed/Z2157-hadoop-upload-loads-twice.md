# Z2157. A file that Hadoop is still copying is loaded, and then again
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `LaterLoadsTest.aFileThatHadoopIsCopyingWaits`

Patterns hid a name only by its first character, and Hadoop appends `._COPYING_`. They now skip that too. Other endings, such as `.partial`, may be real data, and are still read. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
