# Z23. A field that was added to an Iceberg struct is missing from older rows, and its default is silently NULL
Status: fixed
Found by: an independent tester (a model), on other engines' tables
Test: `ForeignIcebergTest.anImportedStructFollowsTheTablesSchema`, `ForeignIcebergTest.aNestedFieldsDefaultIsNotReadAsNull`

A struct's keys were only those of the file. With the walk of [D11](D11-imported-struct-keeps-old-names.md), the table's other fields are
now `null`. One with a default fails with 0A000, as a column does.
