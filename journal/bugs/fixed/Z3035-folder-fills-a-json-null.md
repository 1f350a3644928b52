# Z3035. A JSON null takes the value of a folder of its key's name
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `PathColumnsTest.aFolderFillsAMissingKeyButNotANull`

Under `region=eu`, `{"region": null}` gave `eu`, since a line did not tell a null from a missing key. It now does, and the folder fills only a missing key.

The test was seen to fail first. No tester had tried the fix when this was written.
