# Z8. A statement whose every call fails commits a table of NULLs if it loses a worker

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `StatementLedgerTest.aLostOwnersFailuresCountWhileTheSiteHasHadNoAnswer`

With 160 inputs that all fail and a worker killed after 80, the run of 100 failures was never reached. The ledger counted only
live owners, and the replay found the first 80 in the store.

While a site has had no answer, a silent owner's failures now stay in the count. Those that it had not uploaded are asked about
again and count twice, so such a statement can fail somewhat before 100 distinct inputs.
