# Z3564. A LIMIT does not stop an endless list that is looked up in a large table
Status: open
Found by: a developer (a model), fixing Z3199
Test: `ListOrderTest.aLimitStopsAnEndlessListBesideALargeTable`

A list [streams](../streamed-lists.md) only past a side that is expected to be under 64 MB, or smaller than the list. Otherwise all of it is read first.
So it is, as in 0.4.0, for a correlated subquery with its own LIMIT, a division or a model predicate, and for a left join on `OR`.

Always streaming is one line, in `StreamedLists.holdsLeft`. It was rejected, since every short recursion under a LIMIT would then bring a table of any size to one node. A fix would run the list for a while, and choose the plan by whether it ended.

Since [Z3563](fixed/Z3563-long-list-in-second-place.md) was narrowed, this holds for a list in a union or on the right of a join too, which gave any rows before.
A join of two lists also sorts the partners of each leading row, and so waits for one row after the LIMIT's last. If an endless list has none that passes, it hangs. No fix was tried.
