# P4. One text gets two answers in one statement
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `OutcomesTest.aNewOwnerFindsTheAnswersThatAreNotInTheStoreYet`, `OutcomesTest.aNewOwnerWaitsForTheRequestsThatTheLastOneHasOpen`, `OutcomesTest.anOwnerThatIsLostBeforeItsUploadChangesNoAnswer`, `OutcomesTest.aLostOwnersAnswersAreFoundByAWorkerThatNeverKnewIt`, `AnswerStoreTest.workersThatAreCutFromEachOtherAskThroughTheLeader`, `GatewaysTest.anAnswerDatesFromItsRequestSoALateOneReplacesNoOther`

## While the last owner is alive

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

## When it is lost, frozen or cut off

An answer was given to its row before a second node had it. With an owner stopped before its upload, a statement's second round of 60 texts got other labels than its first.

**Lost.** An answer now leaves its owner only once that has spooled it and another worker holds it (`Replicator`, `Replicas`). The wait joins the flush of the asker's link, so answers share
a round trip. The holder drops them when the owner says that they are uploaded. Otherwise it adopts them: it spools, claims and uploads them as its own, and `Rivals` does the rest.
A worker that has lost a rival, or is new to a shelf, holds a `RollCall` before it buys in those shards, at which the replicas of all who are absent are adopted.

**Frozen.** An owner that wakes stored the replies that had waited for it as the newest answers, over those that its successor had given to rows. An answer now dates from its request. This was found by reading, and its test was written after the change.

**Cut off.** Two workers that could not reach each other each took the other for lost, and bought for as long as the cut lasted: the test found 0 of the other's 50 answers. They now ask through the keeper (`Detours`).

**Not chosen.** Waiting for the store would stop all calls in an outage of it. Having the askers hand back their answers fails when the lost worker was the asker too, and its rows have left.
Keeping replicas among the holder's answers would halve every worker's cache.

**It costs** each answer a second trip over the network, and each batch a round trip between two workers. A frozen holder delays one owner's answers by 0.5 s. Replicas that outgrow
an eighth of the memory for calls wait in [scratch files](Z243-replicas-stored-twice.md).

**Limits.** There are two copies. An answer that the store lacks is lost with both, or with the disk of a cluster's only worker. A small statement that will not wait for a long load of
a shard's index still buys what it does not find, as the manual says.
