# Z2254. After its heap was full for a moment, a node stays up but broken
Status: fixed
Found by: an independent tester (a model), on overload
Test: `HeapWatchTest.aClassThatALackOfMemoryHasSpoiledEndsTheNode`

The JVM never initializes a class again that ran out of memory while it was first used, so every later `length(text)` failed with XX000. A node now exits within a second once a statement or a thread fails on such a class. Code that swallows the error would hide it. No tester has tried the fix.
