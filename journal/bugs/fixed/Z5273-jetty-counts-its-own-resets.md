# Z5273. Jetty ends a connection for its own resets, and calls are sent twice
Status: fixed
Found by: a maintainer (a model), in a run of the tests under heavy load
Test: `PacingTest.jettysOwnResetsFitBesideOursWheneverTheyCome`, `RealServersTest.jetty`

A job of 4,000 rows beside five cancels had up to 4,027 arrivals. In one of six runs with Jetty paused now and then, it ended two connections with `ENHANCE_YOUR_CALM`, and nine open requests were sent again. Every answer was right.

Jetty 12.1.15 answers each reset of ours with one of its own, when its handler ends, and counts both against 128 frames a second. About 160 of its own came in 0.4 s after a pause. [The resets of a connection to Jetty](../../gateway-client.md#frames-that-servers-take-for-attacks) are now bounded so that all of those fit.
A Jetty that sends no `Server` header is treated so only after its first complaint.

The test also depended on the machine's pace, since its analyst's statements ran for 900 ms. Each is now cancelled once 400 of its requests have arrived.
