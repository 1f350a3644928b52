# Z5263. A fenced draft in a thought is taken for the answer
Status: fixed
Found by: an independent tester (a model), on declared thoughts
Test: `DoubtfulRepliesTest.aFencedBlockBesideAnotherObjectIsNoAnswer`

A mock's undeclared thought held one label in a fenced block, and its answer then gave another. The first was returned, since a reply's one fenced block was taken whatever stood around it.
A block with an object before or after it now fails the row as `off_schema`. Words around a block are still read past.
