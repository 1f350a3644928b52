# Z844. A node of another release does not say so

Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `RpcServerTest.aNodeOfAnotherReleaseIsNamedAsSuch`

A new node logged only "the connection was closed". The version was in the preamble, and a listener answered another one by hanging up.

The protocol's version is now in the challenge, so the caller can name both. Sending it in answer to the preamble was dropped, since the caller may have begun TLS by then. The preamble changed one last time, which
keeps ab2ea7d3 out. That release still just hangs up, which is reported as a likely older release.

The handshake alone comes too late when the store's format changes: a coordinator upgrades the store before it calls anyone, which would end the running cluster. So `OlderCluster` first waits until the ports of the coordinators
in the newest ledger are closed, or no ledger has been written for 10 s.
