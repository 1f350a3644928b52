# Z75. A schedule of the earlier release never runs again if its schema was missing at its first tick

Status: fixed
Found by: an independent tester (a model), on the fix of F1
Test: `JobNamesTest.anOldScheduleSurvivesATickAtWhichItsSchemaIsMissing`

The first tick after the upgrade recorded the usable search path even if its check failed. It is now recorded only by a check that
passes.
