# Z2460. After `cache_ttl` is raised, answers are still lost at their old time
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `ExpiryTest.aRaisedTtlKeepsEarlierAnswers`

200 answers were gone on day 32, though the setting was a year by then. Loads, merges and deletions read only the expiry that was written at purchase. [One rule](../../answer-expiry.md) now decides expiry. The test needs the new code, so it was not seen to fail.
