# A17. The audit omits what a cascade dropped
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.theAuditNamesWhatACascadeDropped`

A record's relations came from the statement's needs, and a cascade needs nothing of its victims. Every drop now notes what it removes, which covers
`DROP SCHEMA`, `DROP OWNED` and `DROP COLUMN ... CASCADE`.
