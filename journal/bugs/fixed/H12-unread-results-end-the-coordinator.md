# H12. Clients that stop reading end the coordinator
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `SessionMemoryTest.resultsThatClientsDoNotRead`

**How it showed.** 250 to 300 connections asked for rows of 96 kB and read none. A coordinator of 1 GB exited.

**Cause.** The page that `PortalRunner.send` is writing, and the connection's output buffer, are outside the memory pool.

**Before the fix** the test found `OutOfMemoryError` in the coordinator's log.

**A second cause.** A statement was admitted with 0.5 MB and then filled its windows and its result's queue, so a crowd was all admitted before any held a row.

**Fix.** `ResultBuffers` counts the page that the reader has, and sets the buffers' room aside at admission unless the result is sure to be small. Once a
quarter of the coordinator's pool is in use, new results get windows of 128 kB instead of 2 MB. All `COPY TO` of a node share 12 pages to format ahead.

**Cost.** A large result is read through narrower windows on a busy coordinator; the time was not measured. A sorted result that may be large needs 2 MB more
to start.
