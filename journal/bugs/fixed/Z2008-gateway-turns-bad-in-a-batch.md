# Z2008. A gateway that turns bad within a batch makes the rest NULL
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `DeadlinesTest.aPoolsGatewayThatFailsLinesAtRandomChangesNoRow`, `PoolTest.aGatewayThatRefusesAndThenGoesDownFailsNoRow`

1,490 of 1,500 rows were NULL. A batch's failures were final if any line beside them had a value. Live ones were final if their gateway went down before its probe. See [second opinions](../../second-opinions.md).
