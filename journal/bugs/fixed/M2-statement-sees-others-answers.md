# M2. Two uses of a WITH query disagree while another session stores answers
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `OutcomesTest.aStatementKeepsTheAnswersThatOthersReplace`, `OutcomesTest.aStatementThatBuysNothingKeepsItsMisses`

The planner copies a call at temperature 0 as a pure function, but a look-up gave whatever was newest. Another session's `'off'` changed a value between two uses, and any
session could turn a NULL under `'only'` into one.

Before an owner stores an answer, it now keeps what was there for each statement that is open on that shelf and may have used it: the old answer, or under `'only'` the gap.
The copy's key is made of that statement's run and of the new answer's writer and time, so a second replacement does not overwrite it, and a look-up walks back along them. The shard gets the
mark that failures already use, so other statements look for nothing more. A test of times was rejected, since two clocks would then decide whether a paid answer exists.

It costs one record for each replaced answer and open statement, kept for a day. A statement under `'only'` does not see answers that are bought after it began.
The owner must know the statement, so one that has not yet asked a shard's new owner anything is not protected there. That became [Z315](Z315-replaced-after-a-change-of-nodes.md).
