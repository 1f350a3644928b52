# Z1145. Each step of a batch logs in afresh, and a refused login passes for an outage
Status: fixed
Found by: an independent tester (a model), on deadlines
Test: `BatchApiContractTest.stepsShareATokenUntilItIsRevoked`, `BatchApiContractTest.aRefusedOAuthClientIsNoOutage`

Three batches asked for 105 OAuth tokens in 14 s, one for each poll. A client that the token service refused was tried again until the job's cut-off.

A worker's steps now share a gateway's token. A request whose token was revoked is tried again, and a refused client ends the batch at once.
