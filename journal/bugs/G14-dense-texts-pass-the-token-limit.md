# G14. A query over denser texts passes `tokens_per_minute`
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `DenseTextsTest.theirFirstRequestsTakeAsManyPermitsAsTheGatewayCounts`

**How it showed.** Beside a job over prose that filled a limit of 1,000,000, a query over 100 logs brought one minute to 1,029,714 tokens.

**Cause.** A new call site starts from its function's mean tokens per byte, with no margin while estimates have been right. So all its first requests
are short by the same factor.

**A fix would** weigh a site's requests by the most that they could take until its first reply. None has been tried.

**The test** compares the permits that the first requests take with what the gateway counts. The real limit takes over a minute to show it.
