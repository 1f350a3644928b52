# Z3642. Statements about jobs ignore a cancel while their commit meets a silent store
Status: fixed
Found by: an independent tester (a model), on the fix of Z2032
Test: `SilentCatalogTest.aSubmitThatWasLeftIsSettledByAnotherCoordinatorsRead`

They commit outside the session's transaction, which alone had the fix. Both now use `ClientCommit`. The commit that comes before a write to a lake can be cancelled too. The test was written with the fix.
