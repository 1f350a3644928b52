# F15. Three statements fail with XX000 and a Java class name
Status: fixed
Found by: three independent testers (models); also as Y1
Test: `IcebergLimitsTest`

Iceberg's own exceptions came through for a column named like a partition field, a column `"a.element"` beside an array `a`, and the time 24:00 as a partition.

Each is now checked first. The names are refused with 42701, and the time with 0A000.
