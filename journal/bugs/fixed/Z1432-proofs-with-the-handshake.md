# Z1432. A link that opens during a change of secret can close at once
Status: fixed
Found by: the tests, on an overloaded machine
Test: `ConnectionTest.newProofsMayArriveInOneReadWithTheEndOfTheHandshake`

If the peer's new proofs came in the same read as its verdict, they were handled before the connection had its trust, and closed it with a `NullPointerException`. The trust is now set first.
