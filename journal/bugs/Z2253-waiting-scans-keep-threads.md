# Z2253. Scans that wait for a slow store each keep a thread (also Z2029)
Status: open
Found by: an independent tester (a model), on overload
Test: `DriverPoolTest.driversThatWaitForTheirTurnAtTheStoreShareAFewThreads`

Under 300 scans of a slow store, a worker's threads rose from 72 to 115. A driver waits for its turn at the store inside Parquet's blocking reader, and `DriverPool` starts another thread in its place. Only admission by memory bounds them.

No fix was built. A plain cap would let waiting scans hold up small statements again, which those threads were added to prevent. The pool cannot tell beforehand which driver will wait, so a fix needs scans that ask for their turn before they read.
