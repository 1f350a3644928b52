# Z5273. Jetty ends a connection for its own resets, and calls are sent twice
Status: open
Found by: a maintainer (a model), in a run of the tests under heavy load
Test: `RealServersTest.jetty`, which seldom shows it and so has no `@KnownBug`

A job of 4,000 rows once had 4,027 arrivals beside its hedges, where the test allows under 4,008. No log of that run was found. A full run on starved cores later had 4,013. The test was then run 22 times, with a log line for each reset and lost request.

| conditions | runs | passed the bound on arrivals |
|---|---|---|
| a busy machine | 4 | 4 |
| three copies on two cores | 9 | 9 |
| a node paused for 0.4 to 1.6 s, every few seconds | 3 | 3 |
| Jetty and the fake model paused in the same way | 6 | 5 |

In the run that failed, Jetty ended two connections with `ENHANCE_YOUR_CALM` and `invalid_rst_stream_frame_rate`. Nine open requests were lost with them, and the job had 4,009 arrivals. Every answer was right.

Jetty 12.1.15 counts the resets that it sends against the same 128 frames a second as the client's PINGs and resets. Its proxy sends hundreds in a run, and none of them failed a request. About 160 came in the 0.4 s before the first connection ended.
[Our pacing](../gateway-client.md#frames-that-servers-take-for-attacks) leaves room for only a few. Why Jetty sends them is not known.

Probes are not the cause. They lack the tag that the test counts, and the fake model answers under the requested name. The code for connections and pacing is that of 0.5.0.

No fix was tried. Fewer PINGs would leave more room, but they cost quota, and a burst of Jetty's own could still pass its limit. `http = '1.1'` has no such frames.

The test has a second weakness. In three of the runs on two cores, and one with a paused node, it failed its last check: the analyst's five statements, of 900 ms each, had sent under 200 requests. That check depends on the machine's speed.
