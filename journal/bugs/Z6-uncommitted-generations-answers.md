# Z6. Answers bought under a definition that never committed stay in the store
Status: open
Found by: an independent tester (a model), on transactions
Test: `RenewedAnswersTest.aClearErasesTheAnswersThatItsCommitRetires`; for the open part, `RenewedAnswersTest.answersOfAGenerationThatNeverCommittedCanBeErased`

**Fixed:** a `CLEAR MODEL CACHE` that committed after another one erased the generation that it had seen, and not the one that it replaced. It now chooses inside its commit
([K18](K18-interrupted-erasure.md)).

**Open:** a transaction that creates or clears a model, calls it, and then fails leaves answers under a generation that nothing names. They stay until they expire.
A sweep of every shelf that nothing names would erase them, but one mistake in it would destroy paid answers, and it was not built.
