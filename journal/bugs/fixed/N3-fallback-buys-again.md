# N3. From the second outage on, a fallback gateway buys stored answers again
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `AnswerStoreTest.theOwnersUnderTwoGatewaysFindEachOthersNewAndReplacedAnswers`

The fallback's owner loaded the stored answers once, and nothing told it of those that the first gateway's owners bought later.

Owners now ask each other about the shards that both buy in, under any gateway. [P4](P4-two-answers-when-shards-move.md) has the design and its cost.
