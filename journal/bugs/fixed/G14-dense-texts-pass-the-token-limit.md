# G14. A query over denser texts passes `tokens_per_minute`
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `DenseTextsTest.theirFirstRequestsTakeAsManyPermitsAsTheGatewayCounts`

**How it showed.** Beside a job over prose that filled a limit of 1,000,000, a query over 100 logs brought one minute to 1,029,714 tokens.

**Cause.** A new call site starts from its function's mean tokens per byte, with no margin while estimates have been right. So all its first requests
are short by the same factor.

**Fix.** Until a site has had an answer, each of its requests takes a token for each byte, and is then settled. The test found 126,990 permits taken for 228,290 tokens before.

**Cost.** Under a token limit, a site's first round trip takes about four times its room in the minute, though [not in the pace](Z270-spare-tokens-upset-the-pace.md). One request takes at most a twentieth of its owner's minute beyond its estimate, so that it does not idle the quota while it waits.

**Limit.** Texts that grow denser within one call site are covered only by the margin for shortfalls. No client knows a count before the gateway gives it.

**The test** compares the permits that the first requests take with what the gateway counts. The real limit takes over a minute to show it.
