# Z1567. A scan of large files delays other statements' attachments
Status: fixed
Found by: a developer (a model), on building attachments
Test: `ReadBudgetTest.aSmallFileWaitsForOneLargeFileAndNotForAll`

Readers waited for memory in one queue. Beside a scan of 24 MB files on three workers of 1 GB, a call on one small image took 1.9 to 2.2 s (three calls, on a busy machine).

Readers now form a line for each location and power of two of their size, and only the first of each line waits for memory. The same calls took 0.2 to 0.4 s. Statements whose files have about the same size still share a line.
