# Z45. A worker forgets a gateway's last good key after one idle minute
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `CredentialsTest.theLastGoodKeyOutlivesTheConnectionsThatUsedIt`

A key file that broke by day went unnoticed while the gateway was busy, and failed the first job after a quiet minute. The last key lived with the gateway's connections, which are dropped when idle. It is now kept
for each file, for as long as the node runs. A worker that never read the file still has none, and gives its calls to the others.
