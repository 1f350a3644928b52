# Z2255. Many reads of wide PostgreSQL rows end a worker
Status: fixed
Found by: an independent tester (a model), on overload
Test: `PostgresCatalogTest.manyReadsOfWideRowsTakeTurns`

Thirty reads of rows of 22 MB each held about three of them, uncounted.

Counting a row once it has come is too late, since thirty first rows already fill the heap, and the driver allocates a row before we see its length. So the query now sends a note with the size before each row of over a megabyte. The reader takes that row only once its scan asks, and the node's wide rows fit in a sixteenth of the heap. Room lapses after 10 s, so that an idle cursor cannot keep it.

The server does an `unnest` for each row of a table with text. On PostgreSQL 16, one process copied 2 million rows of 200 bytes in 1.2 s, against 0.47 s before (medians of three, on a busy machine). No tester has tried the fix.
