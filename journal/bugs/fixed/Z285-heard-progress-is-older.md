# Z285. A job's progress still goes back at a takeover by another coordinator
Status: fixed
Found by: an independent tester (a model), on the fix of P10
Test: `JobEntryTest.anOlderReportDoesNotSetTheProgressBack`

A successor starts from the figures that it last heard, which could now be older than the saved ones that were shown. P10's test has one coordinator, so it heard none.
Before the fix the test's progress fell from 0.4 to 0.3. A report now only raises the fraction.
The promise check met it in three runs before the fix, also after cuts. Its `jobs` profile passed afterwards on the same seed.
