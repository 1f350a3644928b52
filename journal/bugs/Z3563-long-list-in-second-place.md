# Z3563. A LIMIT keeps any rows of a recursion in a union, or on the right of a join
Status: open
Found by: a developer (a model), fixing Z3222
Test: `ListOrderTest.soItDoesForARecursionInAUnion`

Only the leading list of a plan can [stream in order](../streamed-lists.md). A union's branches run side by side, and a join holds its right side. So a recursion, or a series of over ten million rows, is not sorted there, and a LIMIT takes the rows that come first.

Sorting was rejected: a walk of a graph with cycles, whose only end is the LIMIT, would hang. A fix needs a union that reads its branches in turn, and a join that reads its right side again for each left row.
