# Z2459. Replaced answers come back after `cache_ttl` was lower for a while
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `ExpiryTest.underAnySettingsNoAnswerIsLostEarlyOrUsedAfterItsReplacement`

This covers Z2750. Replacements that were bought under a setting of an hour expired first, and all 200 old answers were used again. [One rule](../../answer-expiry.md) now decides expiry. The test needs the new code, so it was not seen to fail.

An independent tester (a model) then tried an upgrade and 12 rounds of replacements with kills and wipes, but no clock steps or deleted files. None of 3,000 answers was missing or stale.
