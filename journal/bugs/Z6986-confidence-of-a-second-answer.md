# Z6986. ai_confidence tells of a second random answer above DISTINCT, a union, or a WITH query that is read twice
Status: open
Found by: an independent tester (a model), who tried to break the fixes of views
Test: `ConfidenceTest.aboveDistinctItTellsOfTheRandomAnswerBelow`

With the call below one of those and `ai_confidence` of the same call above, 12 rows took 24 requests, and 4 labels stood beside another label's confidence. This is what is left of [Z6410](fixed/Z6410-tested-random-call-is-a-second-answer.md).

`TermForms` follows aliases only through a projection and a shared query that is read once. A test that matches no call buys its own answer. Write `ai_confidence` in the same select list as its call. No fix has been tried.
