# Z3842. A cancelled `COPY TO` goes on, and replaces a newer export
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `OpenExportsTest.aCancelEndsAStatementThatWaitsForTheBucketAndAbortsItsUpload`

One request to S3 took 7 s. The client cancelled, timed out or left, and another exported to the same file. The first statement then sent its part and its completion, and the file held the older rows.
Nothing looked for a stop after the last row, and a small file's whole upload comes after that.

An export now ends as a table's commit does, through `StoppableCommit`. A stop before the last request gives 57014 at once, and that request is never sent.
A later one gives the true outcome if the store answers within 1.5 s, and otherwise 08007, and aborts the upload.

**Cost.** A thread for each export. The test was seen to fail first.

An independent tester (a model) then tried the fix. All 22 stopped exports left the right file.
