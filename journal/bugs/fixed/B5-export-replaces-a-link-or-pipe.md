# B5. `COPY TO` a symbolic link or a named pipe replaces it, and reports success
Status: fixed
Found by: an independent tester (a model), through real drivers
Test: `FilePathsTest.anExportGoesThroughALinkAndKeepsTheFilesMode`, `FilePathsTest.anExportDoesNotReplaceAPipe`

An export was written as a store's object is, by renaming a new file over whatever had the name. It now follows links first, gives the new
file the old one's mode and group, and refuses a pipe, device or folder with 42809. The rename stays, so a failed export still leaves the
old file whole.
