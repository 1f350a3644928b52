# Z84. A new owner, mode or hard link of an unchanged file fails its job
Status: open
Found by: an independent tester (a model), on the fixes for files and backups
Test: `FilePathsTest.aFileThatGotAnotherNameOrModeIsStillRead`, `FilePathsTest.aLargeFileThatGotAnotherNameOrModeIsStillRead`

The tag of [J10](J10-replaced-file-read-at-its-old-length.md) holds the inode's time of change, which `chown`, `chmod` and `ln` move too. A
job then failed with 40001, and could only be dropped.

Leaving that time out would bring back a wrong answer, for a file that is overwritten at the same size and given its old time of writing.
Only the content tells the two cases apart. So the `read_` functions now take a digest of local files when they find them. If the tag moves
while the size and the time of writing stay, the reader compares the digest, and goes on if it is the same.

This costs one more read of the files whenever a statement is bound, so it is done only for a path of up to 64 MB and 1,000 files. The bug
stays open for larger paths, and for COPY from a path. They still fail with 40001, and give no wrong answer.
