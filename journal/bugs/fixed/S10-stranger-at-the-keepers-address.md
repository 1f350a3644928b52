# S10. No coordinator starts while another cluster's node has the last keeper's address
Status: fixed
Found by: an independent tester (a model), on the control plane
Test: `ControlPlaneTest.aStrangerAtTheLastLeadersAddressStopsNoCoordinator`

A starting node gave up at any refusal of its secret, even by a stranger at a dead keeper's address. It now gives up only if that keeper goes on
writing ledgers. If none comes for 10 s, a coordinator takes over. The usual 1.5 s would let a coordinator with the wrong secret take over during a
short stall of the store.
