# Z4521. A probe of sight that always gets 429 slows the rows
Status: fixed
Found by: an independent tester (a model), on the last mends
Test: `SightTest.noReplyToTheProbesIsAnOutage`

What [Z4444](Z4444-throttled-routine-probe-holds-answers.md) leaves. A gateway with `requests_per_second = 50` answered every picture in 20 ms, and gave 429 to every probe. In two runs of 600 rows, 112 and 132 had been asked about at the timeout of 70 s, after 34 and 35 probes. With a sound probe, a 500 or a closed connection, all 600 took 15 s.

**Cause,** by reading. `RouteQueue.ended` keeps a routine probe's failure from the blame, but `Sender` still reports its 429 as a sign to slow down, and `Backoff` cuts the gateway's rate. A skipped check earns no trust, so each further answer brings more probes, up to one a second from a worker, and more cuts.

The rate can recover, probably once `Backoff` takes the refusals for noise. Of three more runs at 50 a second, one was back at its quota after 10 s and one after about 28 s, and one had asked all its 400 rows by the 24th probe. At 10 a second it showed in two runs of five, and at 4 or 5 a second in all four. So the test uses 5, and is marked intermittent.

**No fix was tried.** The routine probes of [Z3147](Z3147-long-template-hides-a-blind-gateway.md) stay, because that bug was worse: a blind gateway's answers were used and stored. A statement with a LIMIT or a budget sends none.

**Gone in 0.6.0** with the routine probes. Under [a proof of sight](../../proof-of-sight.md) no row is sent while the probes are turned away. That is an outage, which names its cause, and `vouch_for` ends it.
