# Rows that are needed twice are computed once

## The problem
The planner copied a subtree wherever its rows were needed twice: a `WITH` query, the outer rows of a subquery, each round of a
recursion, and the two passes of a change. It tried to prove that the copies agreed, from a list of what might differ. A sum of floats
was not on the list. With 2,000 rows everything ran in one driver and was right. With 20,000, an ordinary `DELETE` emptied its table in
9 runs of 12.

## What is shared, and what is still copied
| option | why it lost |
|---|---|
| A longer list of unsteady functions | It fails open. The next aggregate or window would be wrong until someone noticed. |
| Hold every `WITH` query that is read twice | `WITH t AS (TABLE tickets)` would spool 2 billion rows, and a model column would be paid for in every row. |
| The shared rows as a node inside each reader's tree | Every rule would have to treat the copies alike, and chains of `WITH` double in size. |

A shared query is a leaf to its readers and a plan of its own, and each rule is applied to it in step with the rest. What may be copied
is one exhaustive switch that says yes only to scans, filters, joins and aggregates declared blind to order. So a new node or function is
shared until someone shows that it need not be. Model calls are lifted above the leaf when it is made, so the early rules see them where
they always did, and the readers' filters and columns are pushed below it later. Aggregates that call a model and are blind to order stay
copies, since each reader can then skip groups and be paced.

At run time a fragment may have several readers. Its task keeps the pages, in memory up to 32 MB and then on disk, and runs just ahead of
the reader that has got furthest. A plain broadcast to both would deadlock as soon as one reader is the build side of a join with the other.

A subquery is joined back on its outer values when those are scalars, because equal values then share one run and its calls. For arrays
and JSON, and where it draws random numbers, it is joined back on a row id. `(SELECT sum(x) FROM unnest(e) x)` over 12,000 arrays of 1,536
passed 20 s while each array was cast to text as a key, and now takes 3.6 s on a machine with a load of 77. The id is 16 bytes, since 64 bits
could not hold both a task's number and a count without a chance of collision across a job's coordinators.

## Recursion
Rounds run inside one task, each as a small task of its own over held inputs. Running each round as a distributed statement was not built:
it could not stream to a `LIMIT` or be correlated. The price is that the joined tables are brought to one node and read once a round. A
`UNION` over 200 nodes and 2,000 edges went from over 20 s to 0.12 s. A counter pays about 50 microseconds a round, where a special case
used to run it as one function. Half of a round was overload resolution, which is now cached.

## Changes
One run decides everything and stores (file, position, deleted, new row) in a table that is then rolled back. Plans without calls then
count by file and rewrite those files.

| option | why it lost |
|---|---|
| One plan, with the changes as shared rows | The files to rewrite are known only at run time, so every file would be read, and a job could not keep its pieces. |
| Write the new rows straight to the table, and the survivors apart | Each one-row `UPDATE` would leave one more file. This is used only above 100,000 changed rows. |
| An anti-join on (file, position) | A large change would shuffle the table, and lose the order that lets scans skip files. Positions are packed 64 to a word so that they can be broadcast. |

The scratch table costs a few more small writes for each statement.

## What went wrong
- Two readers of one fragment in one task are equal records, and the task looked up its input by equality. Three readers hung.
- A reader took all the variables of what it held, so 39 self-joined `WITH` queries had 2^39 of them. The first trimming then dropped a column
  that only a subquery's value used, which a generated query found.
- PostgreSQL is no oracle for `WHERE scale(x) = 1` above `PARTITION BY x`: it pushes the filter down and miscounts.
- Views were missed at first. `SELECT ... FROM v WHERE a = (SELECT max(a) FROM v)`, with `a` an average of floats, found no row in 13 runs
  of 20. A view is now bound once and read like a `WITH` query, unless it draws: two uses of a view of `gen_random_uuid()` must differ.
  The same sum written out twice can still differ in its last digit (12 runs of 20). Only a sum that ignores order would cure that, and
  its digits would not be PostgreSQL's.
