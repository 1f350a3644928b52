# Z962. A gateway that is dropped and added again keeps its old URL, name and prices
Status: fixed
Found by: an independent tester (a model), on pools
Test: `PoolTest.aGatewayThatIsAddedAgainHasItsNewOptions`

A running statement matched a pool's routes with its own by the gateway's name. After `DROP GATEWAY`, and `CREATE GATEWAY` with another URL, a job sent about 1,200 texts to the dropped URL and none to the new one.
A misspelled `name` could not be mended under a running job either.

Once a gateway has joined or left, a statement takes all the pool's routes as they are now. A route whose options differ gets a new queue, and the old one's open requests run to their end.
Recording when each gateway joined would have left the other routes alone, but needs a stored field for little gain.
