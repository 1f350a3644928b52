# Z3044. A coordinator that knows only the withdrawn secret takes the lead, and locks the others out
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `RotationTest.aCoordinatorThatMissedAChangeOfSecretLocksNobodyOut`, `SecretHistoryTest.aSecretIsWithdrawnOnlyForANewerOne`

One of two coordinators missed a change of secret. When the other restarted, it took the lead, and refused every other node until its file was mended. Once, the administrator's derived password went back too.

**Fix.** Barring a coordinator that the leader has refused would bar the good ones if the leader is stale. So the catalog keeps a mark of each secret (`SecretHistory`). A coordinator that has only withdrawn ones does not start, and exits if it finds itself leading. While it only follows, it stays up, so that mending its file is enough.
Only a coordinator that keeps a newer secret withdraws an older one. Otherwise a mistyped secret, or a node that is behind, could rule out everyone else's.

**Cost:** a stopped cluster cannot start with a withdrawn secret alone. A stale coordinator can still lead for about a second before it exits. A secret that is replaced while the whole cluster is down does not count as withdrawn. The tests were seen to fail first. No tester has tried the fix.
