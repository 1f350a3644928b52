# Z111. A sample that `ai_error` tested in a WITH query is drawn again outside it
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `CallCountTest.makesTheStatedCalls` (samples.calls)

The fix of [Q4](Q4-alike-draws-are-merged.md) caused it. Once each sample had its own number, the binder had to find the call that `ai_error` meant, and it guessed by the
names of columns. That missed a test inside a subquery with the call outside, and a column with an alias. Such rows were paid for twice, and could be NULL though they had passed.

Unless the very same call came before, the binder now only marks the one in `ai_error`. `MatchTestedSamples` finds the first sample like it after aliases are removed, when equal columns are equal variables.
