# J10. A text file that is replaced is read at its old length
Status: fixed
Found by: an independent tester (a model), on jobs, and again on loading files (U3)
Test: `FilePathsTest.aTextFileThatChangedSinceItWasFoundIsRefused`, `FilePathsTest.aFileThatChangesWhileItIsReadIsRefused`, `FilePathsTest.aJobOfAnEarlierReleaseKnowsItsFilesBySizeAndTime`

A job's file was replaced, and the resumed job committed the new file's first bytes, with the last value cut short. A file's size and time
were recorded when a statement was bound, and never compared.

A file now also has a tag: its ETag on S3, or its inode and time of change on a disk. The tag and size are checked after every read, so no
byte of another version reaches a parser, even under a `LIMIT` that never comes to the file's end. A change fails the statement with 40001
and the file's name. COPY from a path is checked too. A job that an earlier release stored has no tags, and goes by size and time.

It costs one `stat`, or one HEAD request, for each read of up to 1 or 2 MB. Tables' own files are not checked, since they never change. A
file that is appended to, or whose mode changes, now fails the statement that reads it. So do separate copies of a file on each node, which
the manual never allowed.
