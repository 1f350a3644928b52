# Z2519. A read hangs after PostgreSQL's machine loses power
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.aServersLossIsNoticedWithinAMinute`

A reader only listens, so it never learned that its connection was gone: the first keepalive came after two hours. A timeout would fail queries that are rightly silent. The sockets now probe after 10 s, and give up after five probes.

The test reads the kernel's timer. It was not run before the fix. No tester has tried the fix.
