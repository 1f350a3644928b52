# Z3034. With `decimal ','`, COPY loads `0.125` as 125
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `DirtyRowsTest.aLoneZeroStartsNoGroupOfThousands`

The pattern for grouped digits took a lone zero for a first group. Such a value is now invalid, under either mark.

The test was seen to fail first. No tester had tried the fix when this was written.
