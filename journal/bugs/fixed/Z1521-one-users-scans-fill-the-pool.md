# Z1521. Small queries queue for memory when one user's scans arrive together
Status: fixed
Found by: a developer (a model), with `lanternfish bench shares`
Test: `MemoryPoolTest.oneUsersCrowdOfScansLeavesRoomForManySmallQueries`

Of 40 scans, each small enough to use the reserve for small statements, 33 were admitted and filled the workers' pools before they had proved large. Other users' small queries then ran five at a time, while 13 were queued.

Beside other users, one user's busy scans now stop at eight, or at 30% of the pool if that is more.
