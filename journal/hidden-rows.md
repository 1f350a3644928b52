# What a view's reader can learn of its hidden rows

## The problem
Each leak had been closed alone, and testers kept finding neighbours. `HiddenRowsTest` now generates views, queries and settings, and compares rows, errors, notices and plans over three tables that differ only in hidden rows.
It also composes 75 views that choose a harmless text by an answer, and reads them with no answer stored. Before these fixes, 44 of its 60 seeds differed and 61 of the 75 views leaked.

## Plans
A plan told the size of the whole table ([Z3560](bugs/fixed/Z3560-plan-tells-a-tables-size.md)).

| option | verdict |
|---|---|
| Run a plan that is made without statistics | A large table could be broadcast. Not built |
| Show no tree | The reader could not see where the calls are. Not built |
| **Show a plan that is made from the same figures for every table, and run another** | Chosen. EXPLAIN says so. Such a statement is planned twice |
| The same, and run the owner's plan, with ranges | It would mend [Z3384](bugs/fixed/Z3384-readers-join-holds-the-large-side.md). But the order of a join's rows shows which side was held, so [Z2616](bugs/fixed/Z2616-join-order-tells-a-hidden-value.md) would be back. Not built |

The plan that runs still depends on the table's size, and so do a query's time and the order of unsorted rows.

## Joins
Without ranges, a join could hold its large side ([Z3384](bugs/fixed/Z3384-readers-join-holds-the-large-side.md)).

| option | verdict |
|---|---|
| Let the join operator swap its sides | Too late: the large side has been broadcast by then, and the order of several joins is fixed. Not built |
| Use the ranges only for some conditions | Any use of a hidden bound can be found by halving. Not built |
| **Count first, and plan again** | Chosen. `CountedViews` runs `count(*)` under a LIMIT on the view with the reader's own conditions. The reader could run that query, so whatever the plan then shows, they could have known |

A reader's join of 3 rows to 1.5 million went from 3.4 to 0.4 s by equality, where the owner's takes 0.2. By `starts_with` it went from 6.9 to 1.8 s, where the owner's takes 1.2. Each is the last of three runs on a busy machine.

A count costs a scan, so it is made only while no side of a join is known to be small: up to 100,000 rows, and then up to 5 million.
Only the outermost views are counted. None is if a view has a subquery in its select list, since that stands above the barrier and may read what the reader may not.
Nor is a view that groups, sorts, calls a model or joins two large tables, since its count would cost as much as the view. Such joins still go by blind estimates.

## Missing answers
Superseded by [calls and errors behind a barrier](behind-a-barrier.md).

Failing every aggregate, window and LIMIT over an answer is safe, but takes the `null` policy from most reports. `MissingAnswers` draws the line like this:

- Rows that have each passed the same test may be listed, picked from and limited. A missing answer lets a later row move up, but no answer withheld that row.
- That ends once a row or value has a stand-in which needs no answer, through a union, `OR` or `CASE`, or once answers sort the rows. Anything that then picks among values fails without an answer.
- Counts and ranks show no row, so they never fail. `ShownContent` tells them from totals and from a row's own values.

It errs towards failing. One `CASE` on an answer counts as a stand-in for all that comes after it in the view.
