# D10. Columns whose names differ only in case get each other's values
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `ForeignIcebergTest.columnsWhoseNamesDifferInCaseDoNotGetEachOthersValues`

The Parquet reader folds names to lower case. So a file with `ID` and `id` gave one's values for both, and an imported `Name` also filled a
later column `name`.

Reading either of two such columns now fails with 42701, as it did in `read_parquet`. A name mapping gives each of a file's columns to one
field, and prefers the one with the name as it was written.
