# A20. A table that takes a renamed one's name opens a view's barrier
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aTableThatTakesARenamedOnesNameOpensNoView`

Whether a reader may see a view's table was asked by name in the newest catalog, while REPEATABLE READ read the table that had the name before. It now
goes by oid, as needs do.
