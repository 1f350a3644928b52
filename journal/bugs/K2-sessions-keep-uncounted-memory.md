# K2. What sessions keep is counted nowhere, and ends the coordinator
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `SessionMemoryTest.preparedStatements`, `SessionMemoryTest.rowsThatOpenTransactionsHaveInserted`

**How it showed.** A coordinator of 1 GB exited at 810 prepared statements of 56 kB in one session, and at 24 transactions that had each inserted 15
MB by `VALUES`. Portals and savepoints can do the same. It was found a second time as H5.

**Cause.** `Registry` bounds only the number of a session's entries, and `HeldRows` allows each transaction 16 MB. Nothing sums them over the
connections.

**A fix would** charge all that a connection keeps to one account for the node, with a share for each user. When refused, it writes held rows out, or
fails the message with 53200. None has been tried.
