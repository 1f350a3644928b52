# S7. One model's 429s starve the gateway's other models
Status: open
Found by: an independent tester (a model), on faults of the control plane
Test: `LimitsInUseTest.aModelThatIsRefusedLeavesTheGatewaysOthersTheirRate`

**How it showed.** While a job's model got only 429s, a healthy model on the same gateway fell from 97 requests a second to 0.3. It was found a second
time as G17.

**Cause.** Every 429 counts against the gateway's one `Backoff`, and the refused model's retries keep the refused share high.

**A fix would** count refusals for each model, and slow the whole gateway only if its other models are refused too. None has been tried.
