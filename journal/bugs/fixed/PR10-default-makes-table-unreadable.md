# PR10. One Iceberg default makes the whole table unreadable
Status: fixed
Found by: an independent tester (a model), on public reports of faults in other systems
Test: `ForeignIcebergTest.rowsThatAreOlderThanAColumnHaveItsDefault`, `ForeignIcebergTest.aNestedFieldsDefaultIsNotReadAsNull`

After a column with a default was added, even `count(*)` failed with 0A000. Every column was checked when a file was opened, and not only those that were read.

**Fix.** Rows that are older than a column or a struct's field show its initial default, and equality deletes compare with it. A default in nanoseconds, or with a zero character, is refused, and only where it is read.
