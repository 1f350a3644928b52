# Z6038. A job can buy its answers again
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A job buys its answers again if it is resumed a day after `cache_ttl`, and its random ones if an upgrade interrupts it after a join.

**Cause.** An unfinished job does not hold its answers, and an earlier release's keys for a join's rows cannot be rebuilt.

No fix has been tried.
