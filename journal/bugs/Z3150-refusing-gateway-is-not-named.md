# Z3150. A pool's gateway that refuses everything is not named after one row
Status: open
Found by: a reviewer (a model), on the records of fixes
Test: `PoolTest.aGatewayThatBillsForRefusingTheOnlyRowIsNamed`

Since the fix of [Z1431](fixed/Z1431-a-spell-that-leaves-no-evidence.md), the row has its answer from the second gateway before the first is probed. So the statement ends without the notice that 0.4.0 gave. The answer is right.

Naming a gateway as soon as its only reply is overturned was begun, and dropped: it would also name a sound gateway whose filter refuses that one row. Telling the two apart takes a probe at each gateway, for which the answered row would have to wait.
