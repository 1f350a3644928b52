# Z42. A restored job that reads the catalogs or the audit can never be resumed

Status: fixed
Found by: an independent tester (a model), on backups
Test: `JobNamesTest.aJobPinsTheTablesThatItReadsAboutInTheCatalogs`, `JobGuardsTest.aRestoredJobDoesNotReadTheOriginalStoresAudit`

The catalogs look tables up only when they are scanned, so those were in no pin and no backup. The audit was kept by its location
in the original store.

A job's check now reads the catalogs that its plan scans, which pins what they describe. A restore forgets the audit's location,
and the job reads the restored audit.

Cost: until it ends, such a job keeps the versions of all those tables from collection.
