# Z3552. fastparquet's LZ4 is called damaged
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `LakehouseTest.lz4IsReadWithoutHadoopsFrames`

That writer gives bare blocks the number of Hadoop's framed codec. A page whose first eight bytes cannot be a frame's two lengths is now read as a bare block. The test changes the codec's number in a file of PyArrow, and does not run fastparquet. The tests were seen to fail first. No tester has tried the fix.
