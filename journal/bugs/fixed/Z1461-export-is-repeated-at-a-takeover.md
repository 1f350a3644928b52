# Z1461. An export that a reader took away is repeated at a takeover
Status: fixed
Found by: an independent tester (a model), on reading the design
Test: `FileExportTest.aNewFileThatAReaderTookAwayBeforeTheTakeoverIsLeftInDoubt`

No file before the attempt and none after it counted as "not written". A program that empties a drop folder would get the rows twice. No release had this.

**Fix.** A run that inherits an attempt and finds no file fails with 08007. The price is that a coordinator's death just before it finishes a new file fails the job too.
