# M1. Sorting a list of labels tears it from the lists beside it
Status: fixed
Found by: an independent tester (a model), on where model calls are placed
Test: `CollectedListsTest.listsThatAreCollectedWithLabelsStayInStep`, `CollectedListsTest.listsForSeparateQuestionsAreEachSorted`

With `array_agg(name)` and `array_agg(code)` from one group, and the names given to `ai_classify`, `codes[array_position(names, label)]` was another label's code.
`OrderLabelLists` sorted the one aggregate that fed the question, for all its readers, and left its siblings as they came.

Now, if the query uses any list of that aggregate in another way than as the whole of a question, they all get the same sort keys. If they all only feed
questions, each is sorted by itself, as before. The first version of this rule missed [Z117](Z117-answer-indexes-another-list.md). The suggested fix, a sorted copy inside the call, was not taken: it would still have torn the labels from a second list in
the same question, such as codes in `instructions`.

The labels' order is part of an answer's key, and it is unchanged. The exception is a second list of the same aggregate that also feeds a question and is paired
with the first. It now follows the first list's order, so those answers are bought again.

That rule has since been replaced. See [Collected lists](../../collected-lists.md).
