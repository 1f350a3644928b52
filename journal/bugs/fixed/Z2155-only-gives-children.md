# Z2155. `FROM ONLY` gives the rows of a PostgreSQL table's children
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `PostgresCatalogTest.onlyLeavesOutTheRowsOfChildren`

The parser dropped the word. It is now part of the scan's source, and the two ways to read a table are asked for apart. The field is left out when false, so unfinished jobs still find their copies. An independent tester (a model) then failed to break it.
