# S2. A coordinator that has lost the store ignores `REVOKE` and `NOLOGIN`
Status: fixed
Found by: an independent tester (a model), on the control plane
Test: `RevocationsTest`

Revocations were enforced only after a read of the store, so a coordinator that alone had lost it let a revoked user's statement go on.

After a second of silence it now asks the other coordinators for what is newer in their catalogs, and enforces that. Counting a coordinator that lags
the keeper's version as cut off was rejected: the keeper has often read one commit more when an outage begins, so an outage for all would end half of
the running statements.
