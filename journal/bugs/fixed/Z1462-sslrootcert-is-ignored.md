# Z1462. A PostgreSQL catalog's `sslrootcert` is ignored
Status: fixed
Found by: an independent tester (a model), on a server with TLS
Test: `PostgresCatalogTest.aCertificateThatWouldNotBeCheckedIsRefused`

With `sslmode=require&sslrootcert=...`, or with no `sslmode`, nodes logged in to a server whose certificate that authority had not signed. In `require`, libpq checks it and pgjdbc does not. No release had this.

**Fix.** Such a URI is refused, as is an unknown `sslmode`.
