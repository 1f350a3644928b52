# Y3. A change of gateway buys the last second's answers again
Status: fixed
Found by: an independent tester (a model), on small leads
Test: `AnswerStoreTest.theOwnersUnderTwoGatewaysFindEachOthersNewAndReplacedAnswers`

The new gateway's owner loaded only from the store, which lacked the last second's answers. Having `ALTER MODEL` wait for the uploads was rejected, since a frozen worker would block it.

Owners now ask each other about the shards that both buy in, under any gateway. [P4](P4-two-answers-when-shards-move.md) has the design and its cost.
