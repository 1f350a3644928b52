# P5. A cancel that follows its statement closely is dropped
Status: fixed
Found by: an independent tester (a model), on a record of every promise
Test: `MessageOrderTest.aCancelStopsAStatementWhoseFirstByteHasArrived`, `MessageOrderTest.aCancelOfAQuietConnectionSparesItsNextStatement`

**How it showed.** A CancelRequest that followed its statement closely was dropped, in 5 of 100 tries and in 20 of 100 over TLS.

**Cause.** A cancel that finds the connection quiet is late, and must spare the next statement. The connection looked quiet while the reader had taken the bytes and not yet said so.

**Fix.** `Inbox` counts the messages that have begun to arrive and those that are answered, and is quiet only when they are equal. No count is exact between a read's return and the next line, and under TLS
the raw reads are not ours. So it first waits until the socket is empty and the reader's thread is parked. A cancel that finds it busy is kept for the request, which starts cancelled, unless that request has been answered meanwhile.
This deletes the polling for 2 s.

**Not taken.** Requiring 100 ms of quiet is still a race.
