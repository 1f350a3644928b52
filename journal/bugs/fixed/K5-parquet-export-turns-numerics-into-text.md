# K5. `COPY ... TO 'x.parquet'` turns most numerics into text
Status: fixed
Found by: an independent tester (a model), on the manual's admitted limits
Test: `ExportFormatsTest.aSumIsStillANumber`, `ExportFormatsTest.theScaleIsWhatTheLastValueNeeds`, `ExportFormatsTest.numbersThatNoDecimalHoldsAreRefusedUnlessOnlyZerosAreLost`, `FilePathsTest.anExportedIntervalIsReadAsOne`

An exported `sum` came back as text, so 9 sorted above 100. The export used a table's encoding, where a numeric with no declared scale is a
string and a property says so.

Such a column is now a decimal of 38 digits, with the largest scale among its values. Since that is known only at the end, the rows wait in
a temporary file on the coordinator. Values that no decimal holds together fail with 22003, which names the cast. Noting the SQL type in the
footer would have helped no other engine, so that is done only for `interval`, which Parquet's own type would cut to milliseconds. `jsonb`
is still exported as its text, which loses nothing.

The cost: such an export needs temporary disk for its rows, and its values are padded to one scale.
