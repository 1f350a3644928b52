# Z3547. A join can wait for itself if PostgreSQL has fewer connections than it has scans
Status: open
Found by: a developer (a model), fixing Z3422
Test: `FullDiskJoinTest.theSideThatWaitsGivesUpItsConnection`, `PostgresCatalogTest.theSidesOfAJoinTakeTurnsAtOneConnection`, `PostgresCatalogTest.rowsThatWaitedOnTheDiskAreUnchanged`

Under `CONNECTION LIMIT 2`, the snapshot had one connection, and the side that must wait could take the other. The statement failed after two minutes. Others who took the connections that [Z3422](fixed/Z3422-join-waits-for-its-own-connections.md) counted on could do the same.

A reader cannot hang up and go on later, since a view need not give its rows in the same order again. Copying the rows first when connections are few would not help against those others.

**Fix.** In a statement with several scans, a reader whose pages nobody takes for a second tries another connection. If the server is full, it moves its rows to the node's disk until they are wanted again. Every reader hangs up after its last row.

**Cost.** A waiting reader connects after 1 s, and then less often, down to every 16 s. Waiting rows may take half of the free space in the node's temporary folder.

**Open** beyond that: the reader keeps its connection, and the other side fails after two minutes. Failing at once would also fail a reader that merely waits for a slow client while others fill the server.
`FullDiskJoinTest` is expected to fail. It takes away the temporary folder, which then has no free space. Its join timed out three times of three, and took 6 s each time once the folder was back.

`theSidesOfAJoinTakeTurnsAtOneConnection` was seen to fail first.
