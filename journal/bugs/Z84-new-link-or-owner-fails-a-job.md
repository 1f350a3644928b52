# Z84. A new owner, mode or hard link of an unchanged file fails its job
Status: open
Found by: an independent tester (a model), on the fixes for files and backups
Test: `FilePathsTest.copyGoesOnWithAFileThatGotAnotherNameOrMode`, `FilePathsTest.aFileThatGotAnotherNameOrModeIsStillRead`, `FilePathsTest.aLargeFileThatGotAnotherNameOrModeIsStillRead`

The tag of [J10](fixed/J10-replaced-file-read-at-its-old-length.md) holds the inode's time of change, which `chown`, `chmod` and `ln` move too. A
job then failed with 40001, and could only be dropped.

Leaving that time out would bring back a wrong answer, for a file that is overwritten at the same size and given its old time of writing.
Only the content tells the two cases apart. So the `read_` functions and COPY now take a digest of local files when they find them. If the tag moves
while the size and the time of writing stay, the reader compares the digest, and goes on if it is the same.

This costs one more read of the files whenever a statement is bound, so it is done only for a path of up to 64 MB and 1,000 files. The bug
stays open for larger paths. They still fail with 40001, and give no wrong answer.

Two ways to close it were weighed, and not built. A digest of any size would make `LIMIT 1` read a whole lake. Accepting a moved tag whenever the mode, owner or
count of links has moved too would miss an overwrite that comes with such a change, as `cp -p` can, and so trade a clear error for a wrong answer.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
