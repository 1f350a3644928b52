# Z100. Sessions under model_cache = 'off' still give equal rows of one statement two answers
Status: fixed
Found by: an independent tester (a model), trying to break the fixes of stored answers
Test: `OutcomesTest.anAnswerIsKeptThroughReplacementsThatItsStatementCouldNotUse`, `OutcomesTest.statementsThatAskAfreshAtOnceEachSeeOneAnswer`

The fix of [M2](M2-statement-sees-others-answers.md) had two holes, which needed several statements that cannot use each other's answers.

The way back from the newest answer to a statement's own broke at an answer in between that the statement could not use, since nothing was kept of that one. An empty link is now kept, and a
look-up takes the oldest answer on the way that it may use.

And a statement whose look-up ended just after another's request took that value late, while its next row had begun a new flight. Such an ask is now given back, and joins the key's present flight.

The first test fails without the fix. The second passed on the old code too, since the late look-up is rare in so small a run, so only the tester's script showed that hole.
