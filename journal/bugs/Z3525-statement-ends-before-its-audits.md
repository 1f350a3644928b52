# Z3525. Swapped answers can stay stored if their statement ends before its audits fail
Status: open
Found by: a developer (a model), from a test that failed once
Test: `DoubtfulAnswersTest.norAreThoseOfAStatementThatEndsBeforeItsAudits`

A model passed its check of packs, and then began to swap answers. The likely cause, which was not traced: all of one worker's packs were answered before its first audit, so no further audit came, and its check never failed.

The test of [Z2011](Z2011-swapped-answers-stay-stored.md) was given `max_in_flight = 16` after that failure, and passed 16 runs. A reviewer (a model) objected, and its old workload is back as this expected failure. No fix was tried.
