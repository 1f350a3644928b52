# Z6022. A refusal in unknown words holds a job
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `WaitsTest.aJobEndsThoughALongTextIsRefusedInUnknownWords`, `WaitsTest.aJobEndsThoughSpentCreditComesAsA429InUnknownWords`

A text that a gateway refuses in unknown words, or spent credit that comes as an unknown 429, holds a job for ever. `waiting_for` shows the reply.

**Cause.** Such a reply cannot be told from a rate limit.

No fix has been tried.
