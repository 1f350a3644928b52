# P4. One text gets two answers in one statement
Status: open
Found by: an independent tester (a model), checking a record against every promise
Test: `OutcomesTest.aNewOwnerFindsTheAnswersThatAreNotInTheStoreYet`, `OutcomesTest.aNewOwnerWaitsForTheRequestsThatTheLastOneHasOpen`; for the open part, `OutcomesTest.anOwnerThatIsLostBeforeItsUploadChangesNoAnswer`

**Fixed** while the last owner is alive and can be reached. **Open** when it is lost, frozen or cut from the new owner before its answers are in the store.

An owner uploads its answers a second late, and its open requests never. After a change of quota moved a shard, the new owner loaded the store, missed both, and bought
them again. A real model does not repeat itself, so equal rows got different answers.

**The design,** in `Rivals`, also fixes [N3](N3-fallback-buys-again.md), [C25](C25-return-to-a-gateway.md) and [Y3](Y3-change-of-gateway-buys-again.md). A worker tells the others in which shards of a
shelf it buys. A look-up in a shard that another has claimed asks that one too, takes the newer answer, and waits while the other has a call for the key. If two ask each other about one key,
the one with the lower incarnation gives way. A worker gives up a shard once it has no call there and its answers are uploaded. The asker then loads the shard, and stops asking.
A rival that leaves or does not answer in 3 s is dropped, and its shards are loaded again.

Offers from the last owner at a change of deal were considered first. They race with the askers, who hear of the deal at the same time, and they know only one gateway's deal.

The first version only sent claims to a new worker, and on a loaded machine its first look-ups overtook them, which failed two of these tests. A worker now also asks all others for
their claims before it answers its first look-up on a shelf (`AnswerStoreTest.aNewOwnerAsksForTheClaimsThatHaveNotReachedIt`).

**It costs** a round trip for each batch of look-ups while a shard has two buyers, and one message to each worker when a claim grows. The wait for another's call ends after
2 minutes, or 20 s in a small statement, and the answer is then bought.

**Why the rest is open.** An answer is given to its row before a second node has it. To close that, each call would wait for the store or for a replica, or every asker would have to
remember all of its statement's answers and agree with the others. Neither was built.
