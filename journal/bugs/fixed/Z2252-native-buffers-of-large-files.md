# Z2252. Large attachments take a node far past its `--memory`
Status: fixed
Found by: an independent tester (a model), on overload
Test: `SmallHeapTest.itFits`

A node of 1,024 MB reached 1,635 MB. The JDK takes a native buffer as large as each read of a file, and glibc keeps it for each thread. A folder's files are now read and written 64 kB at a time. No tester has tried the fix.
