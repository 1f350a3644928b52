# Z3044. A coordinator that knows only the withdrawn secret takes the lead, and locks the others out
Status: open
Found by: an independent tester (a model), on the operator's tools
Test: `ControlPlaneTest.aCoordinatorThatMissedAChangeOfSecretLocksNobodyOut`

One of two coordinators missed a change of secret. When the other restarted, it took the lead, and refused every other node until its file was mended. Once, the administrator's derived password went back too.

**Cause.** Any coordinator may take over from a silent leader, and the store does not record that a secret was withdrawn.

No fix was built. Barring a coordinator that the leader has refused is not enough: if the leader is the stale one, that bars the good ones. The catalog would need a mark of each withdrawn secret, which a coordinator checks before it leads.
