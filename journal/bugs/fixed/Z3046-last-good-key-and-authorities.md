# Z3046. A node does not keep its last good key or authorities
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `ConnectionsTest.theLastGoodAuthoritiesOutlastTheirFile`, `RotationTest.aJobLosesNoRowWhileTheKeyTheCertificateAndTheSecretChange`

Three changes of files failed calls with 39000: a `ca_file` that was missing after its gateway had been idle, a new one with the old one's time, and half a key in an `api_key_file`.

**Fix.** `Authorities` keeps the last good file for the whole node, for batches too, and compares its content. Half a key cannot be recognised, so `KeyFile` goes by the gateway: after a 401 it sends the last accepted key, and tries the file's again after a minute, when it changes, or when the other is refused. The tests were seen to fail first. No tester has tried the fix.
