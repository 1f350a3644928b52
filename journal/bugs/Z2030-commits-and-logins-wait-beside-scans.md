# Z2030. Beside 300 scans of a busy store, logins time out and commits take 22 s
Status: open
Found by: [a working night](../night-on-many-machines.md) on 64 machines
Test: `StoreGateTest.requestsWithoutAStatementAreBoundedToo`

Commits came every 2 to 22 s, logins timed out, and no batch was created. The cause was not traced, and it has not been tried on one machine.

The test shows one known part: requests that belong to no statement, such as those of index builds, pass the store's gate without limit. No fix was tried.
