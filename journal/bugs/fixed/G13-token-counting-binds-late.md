# G13. A corrected `token_counting` does not bind running statements
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aCorrectedWayOfCountingTokensBindsARunningJob`

**How it showed.** After a change from `prompt` to `prompt_plus_cap`, a job sent 268,192 tokens in 10 s under a limit of 100,000 a minute.

**Cause.** Requests are weighed by the rule in the statement's own copy of the gateway.

**Fix.** The keeper sends the rule with each allowance, and requests are weighed and settled by that. What the last minute counted under the old rule stays as it was counted.
