# Z2037. A slow worker, or one user's burst, holds others' small queries
Status: open
Found by: an independent reviewer (a model), on the journal and the tests
Test: none

[One slow worker](../slow-workers.md) held nearly every query with calls for 20 s or more. [A burst of one user's statements](../coordinator-cost.md) held another's for seconds, and that cause was not found.
Nobody has tried to reproduce either since, so they have no test.
