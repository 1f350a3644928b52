# Z3150. A pool's gateway that refuses everything is not named after one row
Status: fixed
Found by: a reviewer (a model), on the records of fixes
Test: `PoolTest.aGatewayThatBillsForRefusingTheOnlyRowIsNamed`

Since the fix of [Z1431](Z1431-a-spell-that-leaves-no-evidence.md), the row has its answer from the second gateway before the first is probed. So the statement ends without the notice that 0.4.0 gave. The answer is right.

A gateway is now also named if another overturns its failure while it has given the statement no value, and has nothing left to send. That is true of a statement's only row even if the gateway refuses only that one. The test was an expected failure before. No tester has tried this.
