# Z3543. A catalog's keys that end unannounced fail reads for minutes
Status: fixed
Found by: an independent tester (a model), on connectors, as a lead
Test: `ManyBucketsTest.keysThatEndUnannouncedAreRenewed`

Keys with no stated expiry were renewed only after five minutes. Until then each request failed with 400 ExpiredToken.

**Fix.** After a 400 or 403, `RenewingClient` asks the catalog again, and repeats the request once if the keys differ. The test has a fake bucket. The tests were seen to fail first. No tester has tried the fix.
