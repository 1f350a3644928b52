# Z293. Behind eight large statements, one of 100 kB still waits for a minute
Status: fixed
Found by: an independent tester (a model), on the fix of K4
Test: `MessageMemoryTest.aModestStatementDoesNotQueueBehindLargeOnes`

All messages stood in one queue, where each large one that runs for long takes a turn of 10 s. Before the fix the test's modest statement got in only after the large one ahead of it.
Statements of up to about 250 kB, on a node of 1 GB, now have three eighths of the room and a queue of their own. Letting them jump one queue could have starved the large ones.

It costs large messages that room. If over six long statements of megabytes arrive together, the last still fails with 53200 after 60 s, as the manual says.
