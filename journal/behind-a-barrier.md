# Calls, errors and progress behind a view's barrier

## Calls
A view's reader pays for its calls, so their counts and tokens told of hidden rows ([Z3562](bugs/fixed/Z3562-calls-count-hidden-rows.md)). A missing answer could also make a view show more, which [432 lines of analysis](hidden-rows.md#missing-answers) tried to foresee.

| option | verdict |
|---|---|
| Report only what was paid for | Built earlier, and dropped: a budget gives the count by bisection |
| Bill the view's owner | Any reader could spend the owner's money. Not built |
| Refuse calls in conditions | The tokens of `SELECT id, ai_summarize(note)` still give the hidden note's length |
| **Allow only calls that the reader could have written over the view's other columns** | Chosen. `ViewCalls` is the whole proof, and the analysis of missing answers is gone, since a NULL can withhold nothing that is shown anyway |

It costs such readers every view that filters, groups or sorts by an answer. They get a materialized view, for which its owner pays once.

A view over a hiding view used to be a barrier too. The rule would then have refused a reader their own `WHERE ai_filter(...)` over a view that they were granted. So a view is now a barrier only if it reads something that the user may not: a table, files, or another hiding view.

## Errors
`pg_has_role(region, 'member')` quoted a hidden row ([Z5301](bugs/fixed/Z5301-error-quotes-a-hidden-row.md)).

| option | verdict |
|---|---|
| Mend the messages that quote | It lists what is unsafe, and the next function or file reader would leak again |
| Wrap each expression behind the barrier | It misses scans and aggregates, and a wrapped condition is no join key and skips no files. Not built |
| **Drop the message of any error in such a statement, but for a few kinds** | Chosen. The reader's own division by zero loses its words too, and keeps the name of its SQLSTATE |

Even a bare SQLSTATE is a signal, if a comparison can spare it ([Z5302](bugs/fixed/Z5302-spared-error-tells-a-hidden-value.md)). So comparisons stay outside a view that can fail.
The first fix only kept the planner from moving them. The generated test then failed on a join, whose keys reach the scan while it runs. A top-k's bound takes the same way, so both now stop at a `Barrier` node.

That fix listed what fails on ordinary data, to keep file skipping for views with arithmetic. It left overflows and bad patterns as a stated limit, which was a leak ([Z5306](bugs/fixed/Z5306-unlisted-error-tells-a-hidden-value.md)). `SafeRows` now lists what cannot fail, for nodes as well as terms.

| case | verdict |
|---|---|
| The planner's `Terms.cannotFail` alone | Sound, but it lacks LIKE and the cast that `current_user` needs, and knows nothing of scans, aggregates or scalar subqueries. `SafeRows` builds on it |
| Exempt constants, and terms over the catalogs | Dropped. In `shown OR 1 / 0 = 1`, the constant fails for just the hidden rows. Constants that succeed are folded by then |
| Check only what stands below a condition | Dropped. A reader's test of a computed column can be moved below the view's join |
| A date or timestamp compared with `now()` | The cast overflows after the year 294,000. The condition is too common to seal, so `FarDates` answers for such values without the cast |
| Files and other engines' tables | Sealed, since reading a text that is not UTF-8 fails. It costs their readers all file skipping. A scan that reports a bad value only for rows that the view keeps would win it back. Not built |
| A subquery in the select list | It stands above the barrier, but reads rows of its own. If those can fail it, that column gets a sealed barrier too |

## Progress and time
Progress was a share of all rows, hidden ones included ([Z5303](bugs/fixed/Z5303-progress-tells-hidden-ranges.md)). It is no longer shown. Setting it to 0 inside the engine would have been simpler, but a job's setbacks and the alert for stalls go by it.

Time remains. Skipping no files would hide the ranges but not the size, at the price of every point query. Only a materialized view hides both.
