# Z1562. A pool that gains an Anthropic gateway sends it recordings as images
Status: fixed
Found by: an independent tester (a model), on testing attachments
Test: `AttachmentsTest.aPoolThatGainsAnAnthropicGatewaySendsItNoRecordingAndKeepsItsAnswers`

The row's node refused recordings by the pool that the statement began with. A running job then sent 54 of 60 recordings to the added gateway, as `image` parts. Later statements failed even the rows whose answers were stored.

The owner now decides, after the look-up and by the current pool.

**Limit.** Such a pool buys no answers about recordings, though its other gateways could give them. All routes draw from one queue, and a second one was not built.
