# Z3544. PostgreSQL's certificate is not checked by default
Status: fixed
Found by: a reviewer (a model), from the manual
Test: `PostgresCatalogTest.anotherMachineMustProveItsNameUnlessTheUriSaysOtherwise`

The default was `sslmode=prefer`, so whoever could intercept the link could read or forge its rows.

**Fix.** The default is `verify-full`, except on the node's own machine. Without `sslrootcert`, the JVM's authorities count. **Cost:** a catalog that relied on the old default fails, with a message that names both options, until it is altered. The tests were seen to fail first. No tester has tried the fix.
