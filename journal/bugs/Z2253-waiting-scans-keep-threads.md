# Z2253. Scans that wait for a slow store each keep a thread (also Z2029)
Status: open
Found by: an independent tester (a model), on overload
Test: `DriverPoolTest.driversThatWaitForTheirTurnAtTheStoreShareAFewThreads`

Under 300 scans of a slow store, a worker's threads rose from 72 to 115. In [Z2030](fixed/Z2030-commits-and-logins-wait-beside-scans.md)'s runs they rose from 54 to 110. A driver waits for its turn at the store inside Parquet's blocking reader, and `DriverPool` starts another thread in its place. Only admission by memory bounds them.

No fix was built. A plain cap would let waiting scans hold up small statements again, which those threads were added to prevent. So would a cap for each user, or a turn that each scan takes before it reads: neither knows which scans the node's cache will serve.
A cap on only those drivers that have waited before leaves a thread for each new statement. A fix needs a reader that can give up its thread in the middle of a page.
