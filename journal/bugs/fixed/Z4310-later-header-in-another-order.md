# Z4310. Joined CSV files whose headers differ in order load with swapped values
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.aLaterHeaderInAnotherOrderIsRefused`

A file of `name,city`, joined to one of `city,name`, gave the second header as a row and the rows below it with swapped values, with no error. Only a line equal to the header was [taken for one](../../joined-csv-files.md).

A line with the header's names in another order now fails with 22P04, in COPY too. So it does under `repeated_header 'skip'` and after a byte-order mark, since skipping it would leave the values swapped. The test was seen to fail first.

**Cost.** A row of data that holds just the columns' names needs `repeated_header 'keep'`. Each row's first field is compared with all the names, which was not measured.
