# G13. A corrected `token_counting` does not bind running statements
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aCorrectedWayOfCountingTokensBindsARunningJob`

**How it showed.** After a change from `prompt` to `prompt_plus_cap`, a job sent 268,192 tokens in 10 s under a limit of 100,000 a minute.

**Cause.** Requests are weighed by the rule in the statement's own copy of the gateway.

**A fix would** send the rule to the owners with their allowance. None has been tried.
