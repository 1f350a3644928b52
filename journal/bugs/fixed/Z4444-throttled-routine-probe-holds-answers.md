# Z4444. A routine probe of sight that got no answer held or failed its statement
Status: fixed
Found by: an independent tester (a model), on the probes of sight
Test: `SightTest.noReplyToTheProbesIsAnOutage`

A gateway answered and billed 20 pictures in full, and then gave 429 to every probe. No row came before the statement's timeout of 70 s. With 500 for the probe and 400 for the control probe after it, the statement failed. Both came with the routine checks of [Z3147](Z3147-long-template-hides-a-blind-gateway.md), and were never released.

**Cause.** A routine check was treated like one that a bill gave cause for. It waited for an answer without end, and its failures counted as the gateway's trouble.

**Fix.** While only routinely held values wait, a probe that fails does not count toward an outage, and brings no control probe. It is sent again every second. Once the probes have gone unanswered for 15 s and none is open, or if the gateway is in an outage, the values are let go. That earns the gateway no trust: its next answer brings another probe. A value whose bill lacks its file is held as before.

**Cost.** On a gateway that never answers the probes, each statement with pictures or PDFs waits 15 s, or for the gateway's `timeout` if they hang. A worker sends up to one probe a second meanwhile, and each later answer starts another wait, so their number has no bound: one statement sent 35 in 70 s. Those whose connection is lost count toward its cost. A 429 to a probe still lowers the gateway's rate: [Z4521](Z4521-throttled-probe-of-sight-slows-the-rows.md), which is open. A blind gateway that bills as if it saw, and turns every probe away for 15 s, has those answers used and stored, as in 0.4.0. That is part of Z3147, which is open.

**Superseded** in 0.6.0 by [a proof of sight](../../proof-of-sight.md), which holds no answer.
