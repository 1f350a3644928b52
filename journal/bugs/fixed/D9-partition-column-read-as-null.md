# D9. An Iceberg table's identity partition column is read as NULL
Status: fixed
Found by: an independent tester (a model), on storage and transactions, and again on loading files (U13)
Test: `ForeignIcebergTest.aColumnThatIsOnlyInThePartitionIsNotReadAsNull`

Iceberg lets a data file leave out a column whose value its partition gives. A file with field ids that lacked a column was always taken to
be older than it.

A split now lists the fields that its file's own partition gives a value. Reading one that the file lacks fails with 0A000, as the manual
says. The table's other columns still read, and so does a file from before the column.
