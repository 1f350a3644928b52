# H2. A statement with many scans ends a worker
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `OperatorMemoryTest.aUnionOfManyScans`

**How it showed.** A `UNION ALL` of 100 scans of a text column ended a worker of 1 GB, and was then replayed on the next. It was found a second time
as Q2.

**Cause.** `MemoryPool.tryAdmit` admits a statement that is alone whatever its minimum, and all its scans open their readers at once.

**A fix would** start a few scans at a time. Refusing with 53200 would take away unions that work today. None has been tried.
