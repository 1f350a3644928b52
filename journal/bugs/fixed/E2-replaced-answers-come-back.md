# E2. Answers that model_cache = 'off' replaced come back when shards move
Status: fixed
Found by: two independent testers (models), on links and on gateways (as G6)
Test: `AnswerStoreTest.memoryForgetsAnAnswerThatTheStoreHasANewerOneOf`

A worker looks in `RecentAnswers` before its index. When it got a shard back, the load put the newer answer's place in the index alone, and memory went on giving the old one.

A load now drops from memory each answer for which it finds a newer one. It costs one probe of that table for each answer loaded.
