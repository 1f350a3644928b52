# K29. Some jobs redo all their work after a failure

Status: open
Found by: an independent tester (a model), on what the manual admits
Test: `StagedPlansTest.aJobWhoseLimitStopsCallsThroughAUnionRunsInPieces`

A job whose LIMIT stops calls through groups, a window or a union runs as one streaming statement, and starts again from its first
row. So does a stage that is one piece. Its stored answers are used again, subject to [K10](K10-replay-spends-limit-again.md). Not
tried: each shape needs its own way to share the LIMIT among pieces.

Since [candidates first](../candidates-first.md), such a job keeps the stages that list and sort its rows. The calls and their LIMIT are still one piece, which starts over with its stored answers. Pieces would need a range of the sorted candidates each, and the count of passes before it.
