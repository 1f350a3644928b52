# Z3033. Parquet's own page checksums are ignored
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `ForeignParquetTest.aPageThatFailsItsChecksumIsAnError`

66 of 100 flipped bits in a file from PyArrow gave a wrong sum, though its pages had CRCs. Only our own checksums were read. A page's CRC is now checked before it is decompressed. The format's CRC does not cover headers or the footer. The cost was not measured.

The test was seen to fail first. No tester had tried the fix when this was written.
