# Z117. A model that picks from a list by position indexes another row
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `CollectedListsTest.anAnswerCanIndexAListThatIsCollectedWithItsQuestion`

The fix of [M1](M1-sorted-labels-tear-lists.md) still sorted a list by itself if only questions read it, on the wrong guess that nothing could then pair it with its siblings.
The answer can: `codes[ai_complete(... names ...)::int]` gave another row's code. The lists of an aggregate are now ordered alike as soon as any of them is used outside a question.

The sorted copy that replaced that rule is not made where an answer could be a position. See [Collected lists](../../collected-lists.md).

The test was once blind to this bug. It put the list in `instructions`, which the fake model ignores, and compared only rows. It now also requires the keys of the written-out question.
