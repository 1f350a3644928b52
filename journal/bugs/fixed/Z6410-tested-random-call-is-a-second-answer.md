# Z6410. ai_confidence and ai_error tell of a second random answer if the call has a subquery
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `RandomAnswersOfViewsTest.aTestOfAGeneratedCallBuysNoSecondAnswer`

With labels from a table, 60 rows took 120 requests, and 43 labels stood beside another label's confidence. So it was if the text was itself a random answer.

**Cause.** A tested call was matched by equal terms. Two copies of a subquery have different variables, and two calls in the text have different numbers.

**Fix.** `NumberTestedRandomAnswers` compares calls up to both, and gives the tested one its counterpart's numbers. A call then takes the key of its copy in a lower node, so the two have one outcome.
Putting one term in the other's place would have needed its variables to be visible there, which aliases and functions' arguments rule out.

**What it cost.** The subquery still runs once for each copy, and EXPLAIN counts both, as at temperature 0. A view of 0.6.0 that filters on such a confidence may get other rows, since it now tests the answer that it shows.

Above DISTINCT, a union or a WITH query that is read twice, the test still buys its own answer: [Z6986](../Z6986-confidence-of-a-second-answer.md).
