# Z3425. An enum is compared as text with a varchar parameter
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.labelsKeepTheirOrderBesideOtherText`

JDBC's `setString` sends a varchar, whose cast to text counted as another text beside the enum. [Z3189](Z3189-enum-in-an-array.md)'s fix covers it. The test has a varchar constant, which binds as such a parameter does. That line was added after the fix, and no tester has tried it.
