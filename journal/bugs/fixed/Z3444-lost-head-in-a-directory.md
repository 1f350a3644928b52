# Z3444. The manual's recipe for a lost head fails in a directory
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `DirectoryStoreTest`

A directory keeps the head as a file's name, and the recipe gave only the form for S3. It now has both. The finder tried the new step, and no test runs the recipe itself.
