# Z1148. A worker that freezes as it creates a batch can create a second one
Status: open
Found by: the author of the feature (a model)
Test: `BatchSimulationTest.aWorkerThatFreezesAfterItsLastCheckCreatesNoSecondBatch`

A worker asks whether its try is still wanted, and then sends the creation. If it freezes between the two for over ten polls and 15 s, the batch is taken not to exist, and is created again.

With OpenAI's API the try's file is deleted first, so the late creation can succeed only between the last search and that deletion. Anthropic's API has nothing to revoke.
Neither takes an idempotency key. Never trying again would buy the rows live, which costs more than the second batch does.

So no fix is possible with these APIs: a frozen sender and a dead one look the same, and nothing at the provider can refuse the late request.
