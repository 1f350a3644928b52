# Z2034. Five agreement statements that wait for one gateway hang a sixth
Status: fixed
Found by: an independent reviewer (a model), reading the journal
Test: `SampleTurnTest.learnersThatWaitForOneGatewayLeaveATurnForAnother`

A coordinator holds at most five samples ([C5](C5-waiting-job-blocks-proxies.md)), and learners on a gateway that was down could hold all. The last two turns now go only to gateways that hold none.
Memory still bounds the turns, so learners that are stalled on three different gateways can keep a fourth waiting.

The same report noted that refuting a proxy deleted all others for its question, which a running job may be using. Now only the refuted one is deleted, and the rest are retired. That part was only read, and has no test of its own.

The tests above were not run without the fix, and no tester has tried to break it yet.

Fixed later: [Z3195](Z3195-three-gateways-take-all-turns.md). Agreement statements that wait for three gateways hang one on a fourth.
