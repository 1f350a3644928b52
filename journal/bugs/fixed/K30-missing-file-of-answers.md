# K30. A missing file of answers goes unnoticed
Status: fixed
Found by: an independent tester (a model), reproducing what the documents admit
Test: `DamageTest.aMissingFileOfAnswersIsNamed`

Nothing listed the files under `answers/`, so one that was deleted looked like one that expired or was merged. Its answers were bought again, and `verify` passed.

Each namespace now has a [manifest](../../compacted-answers.md), and `verify` names any file in it that is missing. A segment is entered once its writer has
finished it, so those of the last ten minutes are not covered. A statement still buys a missing segment's answers again, but [a missing run](Z1310-older-answer-for-a-missing-run.md) fails it.
