# Z2612. The audit does not name a location that is granted or dropped
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `AuditRecoveryTest.aLocationThatIsGrantedOrDroppedIsNamed`

`relations` was empty for `GRANT`, `REVOKE` and `DROP` of a location. It is made from what a statement needed, and these needed no privilege on the location. They now note it. The test was seen to fail first.
