# V6. Details of a failed run show the later run's

Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.cancelSparesALaterJobOfTheNameAndDetailsShowOneRun`

A job's runs share a query id, and Details went by that alone. From the history it now also goes by the run's end. A run that a
coordinator's stop ended is shown there as interrupted, where it said failed.
