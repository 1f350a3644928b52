# Z1141. `system.usage` loses batches that were billed just before a kill
Status: fixed
Found by: the author of the feature (a model)
Test: `DeadlinesTest.usageKeepsTheBatchesThatWereBilledJustBeforeAKill`

After the coordinator was killed, `system.usage` had 2,900 of the provider's 4,000 calls. The driver added a bill in memory after its commit, to be saved seconds later.

The commit that takes in the receipt now writes the usage too.
