# S7. One model's 429s starve the gateway's other models
Status: fixed
Found by: an independent tester (a model), on faults of the control plane
Test: `LimitsInUseTest.aModelThatIsRefusedLeavesTheGatewaysOthersTheirRate`, `WaitsTest.aModelThatIsShutOutStopsSlowingItsGateway`, `WaitsTest.aModelWithALowerLimitOfItsOwnStopsSlowingItsGateway`, `WaitsTest.aLimitOnBothModelsSlowsTheirGateway`

**How it showed.** While a job's model got only 429s, a healthy model on the same gateway fell from 97 requests a second to 0.3. It was found a second
time as G17.

**Cause.** Every 429 counts against the gateway's one `Backoff`, and the refused model's retries keep the refused share high.

**Fix.** A model that has had only 429s for 2 s is shut out at that owner (`RefusalRun`). Each of its call sites then sends one request a second, and those refusals no longer reach the gateway's back-off.
The first answer ends that. Before, the healthy model's query met its timeout, and the simulation counted 20,003 more refusals in 20 s.

The tester's script then still failed its second case: beside a model that was allowed 5 requests a second, a healthy one got 7 of 100. An owner now takes refusals for a model's own once so many
have fallen on it alone that chance is no explanation (`ModelLimits`). It then paces that model itself. A refusal of any other model ends that, so two models that both meet limits of their own still slow their gateway.

**Cost.** A shut-out model resumes up to a second and one answer's time later.
