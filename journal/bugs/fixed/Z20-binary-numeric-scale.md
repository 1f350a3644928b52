# Z20. A binary numeric with an invalid scale is stored
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `BinaryFormatTest.aNumericWithANegativeScaleIsRefused`

ADBC 0.11 sends decimals that are 100 times too large, and some of them with a negative scale. PostgreSQL refuses such a load, and we committed it: `BinaryFormat.readNumeric` read the scale as unsigned and
clamped it. A scale over 16,383 is now refused with 22P03. The factor of 100 is the driver's own, and a load that has no such value still goes through, as in PostgreSQL.
