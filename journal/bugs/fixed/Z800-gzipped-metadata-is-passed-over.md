# Z800. Iceberg metadata named `.metadata.json.gz` is passed over
Status: fixed
Found by: a reviewer (a model), who compared the code with the services' documents
Test: `RecreatedTableTest.aFolderWhoseFilesAreTheCommitsIsRead`

`read_iceberg` did not know this older name. Where the newest file of a folder had it, the rows of an earlier version were returned.

**Fix.** Both names of compressed metadata are read, in a folder and by themselves.
