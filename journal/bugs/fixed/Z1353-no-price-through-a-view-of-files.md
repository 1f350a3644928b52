# Z1353. An administrator gets no estimate through a view of files
Status: fixed
Found by: an independent tester (a model)
Test: `PricesTest.aQueryUsesAboutWhatWasEstimated`

A view of `read_parquet` counted as hiding rows from everyone. It now hides none from a user who may read the files.
