# Z2113. An infinite interval from PostgreSQL becomes a finite one (also Z2156)
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `PostgresCatalogTest.anInfiniteIntervalIsRefusedByName`

Version 17 sends infinity as the extreme value of all three fields, which we read as 178 million years. `BinaryFormat` now refuses both patterns with 0A000, in parameters and binary `COPY` too. No tester has tried the fix.
