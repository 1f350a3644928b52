# K15. A worker on a replica of the store loses acknowledged writes
Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `ControlPlaneTest.aNodeOnAReplicaOfTheStoreIsRefused`

A worker whose endpoint was a replica of the bucket joined the cluster, and wrote its files there. INSERTs were acknowledged, and the table then
failed with 58P01. A joining node proved only that it reads the keeper's writes.

Once it has proved that, it now writes an empty object with a random name, asks the keeper whether it is there, and deletes it. If it is not, the node
exits and says why. A mere copy fails the first proof, so it is still never written to. Joining costs three more requests to the store.

Two buckets that copy each other's writes within one round trip between nodes would pass.
