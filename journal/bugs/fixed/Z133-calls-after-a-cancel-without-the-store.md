# Z133. Calls go on after CANCEL JOB if the store refuses the job's coordinator

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `SilentCatalogTest.aHolderThatCannotReadAnAnnouncedChangeStopsSpendingAtOnce`

The last request came 2.3 s after the cancel returned. The cancel assumed that a holder which did not confirm had timed out, but this
one failed at once, and stayed fresh for 2.5 s more, as the test showed.

A holder that cannot read an announced change now distrusts all that it knew before. Its leases end within 1.5 s. Cost: its other
jobs pause too, until it reads the catalog or they are taken over.
