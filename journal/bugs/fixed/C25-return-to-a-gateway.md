# C25. A model that returns to its gateway gets back replaced answers, and misses new ones
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `AnswerStoreTest.theOwnersUnderTwoGatewaysFindEachOthersNewAndReplacedAnswers`

The first gateway's owner still took its shards for loaded, though the other gateway's owners had replaced and added answers. Memory would have hidden a new load too ([E2](E2-replaced-answers-come-back.md)).

Owners now ask each other about the shards that both buy in, under any gateway. [P4](P4-two-answers-when-shards-move.md) has the design and its cost.
