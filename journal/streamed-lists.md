# A list streams past its joins in order

## The problem
A LIMIT over a series or a recursion should keep its first rows, as in "the first free id". A subquery becomes a join, which spread the rows over the workers.
Sorting them again is right, but never ends for an endless list. The planner guessed which lists end, and each guess was a bug:
[Z3222](bugs/fixed/Z3222-limit-over-a-joined-recursion.md) kept any rows, and [Z3199](bugs/fixed/Z3199-series-with-a-computed-end.md) and [Z3380](bugs/fixed/Z3380-limit-sorts-a-long-series.md) hung.

## Options
Only the last was built.

| option | verdict |
|---|---|
| Better guesses of a list's length | A computed end and a recursion cannot be known |
| Mark the joins as ordered when they are made | Every later rule must keep the mark. One that forgets gives wrong rows |
| **Always write the sort, and leave it out of the finished plan where the list can stream** | A rule that knows nothing of this can only cost a wait |

## How it works
`SpellOutOrder` sorts by the list's positions. `StreamedLists` follows those keys down to the series or recursion. Each join on the way then holds its other side, in the list's one task.
`KeptOrder` already mended the order of a paced join that spills. It now serves these joins too: a spilled one works in rounds that double, and a left join's padded rows are sorted back into their page.

A left join from a list, and a join of a list with a short list, now have the list's order under a LIMIT. Aggregates were left alone, since another order there would change questions and buy their answers again.
An inner join with a table has no order, as in PostgreSQL.

## A wrong guess
A list was taken to be the leftmost leaf. In `FROM (SELECT max(id) ...) m, generate_series(1, max)` it is not, and 2 of the test's 60 queries failed.

## The cost
One core probes such a join. If the other side is over 64 MB and the list is expected to be smaller, the join is planned as before and the sort stays: most recursions are short, and should not bring a large table to one node.
A LIMIT over a left join from a short list now reads all of the join, unless its rows have [many partners](bugs/fixed/Z3665-limit-waits-for-many-partners.md). Neither cost was measured.

## Lists in second place
A `UNION ALL` of lists is sorted by branch, and then by each branch's positions. `StreamedLists` gives each branch a sort of its own, and a `Concatenation` reads them in turn through bounded queues.
A LIMIT for each branch, or a merge, would be less code. Both wait for a later branch, which may never give a row, so neither was built.

Reading a join's right side again for each left row was not needed: in an inner join the list that may be longer leads, and the other is held.

## A run for each outer value
Decorrelation runs a subquery for all outer values at once, so its LIMIT can end nothing. Over an endless list, `DomainJoin` makes the subquery the step of a recursion that runs once for each value. The later rules know that node already.
Each value starts a small task and builds its joins again. So it is done only where the other plan could not end. The first rule for that took in too much ([Z4160](bugs/fixed/Z4160-finite-union-runs-for-each-row.md)).

What is left is [Z3563](bugs/fixed/Z3563-long-list-in-second-place.md) and [Z3564](bugs/Z3564-endless-list-beside-a-large-table.md).
