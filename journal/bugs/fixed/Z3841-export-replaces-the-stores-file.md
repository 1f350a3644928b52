# Z3841. `COPY TO` can replace the store's own files
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `OpenExportsTest.noExportReplacesAFileOfTheStore`

An administrator who named a table's data file replaced it. The table then gave the export's rows, and `verify` passed. Locations and catalogs were kept out of the store, and exports were not.

An export now fails with 42501 in the folders that the store uses, in a node's directory, and on a file of secrets, also through a link. Refusing the whole store would have taken away `s3://lake/exports/` from a cluster whose store is `s3://lake`.

**Cost.** An export under a name of its own in one of those folders, such as `audit/2027-01.csv`, is refused too. The test was seen to fail first.

An independent tester (a model) then tried the fix. All 23 paths that it tried were refused, for statements and jobs.
