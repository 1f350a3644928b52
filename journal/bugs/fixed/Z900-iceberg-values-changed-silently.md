# Z900. Another engine's Iceberg table loses nanoseconds and zero characters without a word
Status: fixed
Found by: a developer (a model), while making the file readers refuse the same
Test: `ForeignIcebergTest.aValueThatSqlCannotHoldIsChangedOnlyUnderLossy`

Two keys or two times could become one. Such a value now fails the scan, unless `read_iceberg`, the external table or the catalog has the option `lossy`.
