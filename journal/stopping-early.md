# A LIMIT paces its driver, and a gate stops a group

## The problem
A LIMIT stopped only the calls just below it. With a join, an `EXISTS` or a set-returning function in between, every
row was asked about: 13,500 calls for 10 open tickets with an angry note, where about 45 do.

## Getting the LIMIT's need to the calls
| option | why it lost |
|---|---|
| Compare the answer with an array of the other side, or with each pair, so that it is a plain predicate | This was the first design. Each waiting row carries the array, so it was capped at 1,000 rows. It remains where no LIMIT can pace, as under a union or a fetch size. |
| Credits sent between tasks | A protocol, for calls that one task can ask as fast as the LIMIT's slack allows. Not built. |
| A counter after the join that the call operator reads | A row that has left the calls and not reached the counter is in neither count. Not built. |

The chosen way uses what a driver already knows. After a turn in which no page moved, every row put out has had its
effect. The driver then walks its operators from the last to the first, and each says how many more rows it needs. Joins
and filters pass the figure on unchanged, so they needed no code. A sort just above a join restores the order only if
the join has spilled.

## Stopping at a group's first match
Collecting each outer row's inner rows in an array would have made `EXISTS` an ordinary predicate, and several of them
would then stack under one LIMIT. But one team's 10 million tickets fit no array, and that is where stopping saves most.
So the pairs are sorted into groups and stream through a gate. The price is that a LIMIT can pace only one gate.

One row at a time would need 100,000 round trips for a group of 100,000 in which nothing passes. Waves of half the
failures so far need about 28, and, unlike a sliding window, ask about the same rows on a second run. After 256 failures
the window does slide, so that one slow answer holds nothing up. At a quota of 14,000 a second and 300 ms a call:

| query | calls | time |
|---|---|---|
| 5 groups in which nothing passes | 84,998 | 10.3 s |
| the same texts without a gate | 84,998 | 7.4 s |
| `EXISTS` over 120,000 groups of 3 | 293,044 | 23.3 s |
| the same texts without a gate | 360,000 | 27.2 s |

## What trying analysts' queries found
32 queries were written after pacing and the gate, most of them in shapes that neither was made for. They ran on 120,000 sample tickets with three
notes each; the fake `ai_filter` keeps a fifth. These were the worst, and each got a rule.

| query | calls before | after |
|---|---|---|
| the latest 3 angry tickets in each category | 3,620 | 68 |
| `min(created_at)` of the tickets about an outage | 3,620 | 9 |
| each gold customer's latest angry ticket | 9,032 | 4,053 |
| `EXISTS` in a CTE that a selective join then reads | 10,974 | 1,124 |
| `(SELECT count(*) ...) > 0` with `LIMIT 10` | 13,500 | 45 |
| `GROUP BY customer ORDER BY customer LIMIT 10` over a model predicate | 3,620 | 166 |
| `EXCEPT` a query with a model predicate | 30,000 | 36 |
| a left join to aggregated answers, with `LIMIT 20` | 3,620 | 4 |

One of them still asks about far more than it needs: `HAVING count(*) >= 5` over a model predicate,
where groups of under five rows could be skipped.

## Shapes that were rewritten to fit the gate
On 10,000 tickets with three notes each, two workers, and `LIMIT 10`:

| query | calls before | after |
|---|---|---|
| `LEFT JOIN ... IS NULL`, as an anti-join | 30,000 | 67 |
| `LATERAL (... LIMIT 1)`, after a limited `EXISTS` | 24,374 | 53 |
| a `LATERAL` count, with a `WHERE` on the tickets | 29,985 | 30 |
| two `EXISTS` behind one gate | 24,331 | 85 |
| the same, where nothing passes the first | 30,000 | 54,304 |

The last row is the price of giving each row a group for each subquery: the groups do not hear of each other. So it is
done only where the rows number 20 times the LIMIT. Two other ways were not built. Crossing the two subqueries' rows keeps
the short circuit, but is quadratic in a skewed key and cannot say `NOT EXISTS`. Pacing one gate from another needs the
numbering, the join and the sort between them to stream in one driver.

## Windows, first rows and aggregated partners
A list of the shapes that a LIMIT still did not stop was tried on the same 10,000 tickets, with `LIMIT 10`. "Before" is every
qualifying row or group. Each query's rows were compared with the same query over stored answers.

| query | calls before | after | how |
|---|---|---|---|
| `row_number()`, a running total, or `lead` over a model predicate | 10,000 | 43 to 89 | Each function says which row it needs last, so a window puts out rows before its partition ends |
| `count(*) OVER (PARTITION BY customer)`, ordered by id | 10,000 | 125 | A first run finds the 10 rows, and the second reads only their partitions |
| `DISTINCT ON (customer)`, or `max` by customer | about 6,700 | 55 to 83 | The gate holds each group's passing rows until the groups before it have left |
| `FETCH FIRST 10 ROWS WITH TIES` | 10,000 | 69 | The gate lets through the ties of its last row |
| `LEFT JOIN` with a model in `ON`, ordered by both sides | 30,000 | 47 | Join on the rest, and let a window over each left row pad it if no pair passes |
| a correlated count `>= 2` | 30,000 | 506 | Join first, and aggregate by left row |
| a join on an answer, 1 million rows to 5 million (400 MB) | 1,000,000 | 70, in 2.7 s | A spilled join works in rounds. With 1 row in 1,000 matching: 12,921 calls in 12 s |

Having the call operator keep its order inside the gate would have needed no new operator. But then one slow answer holds up
the feedback of every group. Not built.

The correlated count was first rewritten where the calls are deferred. By then decorrelation had copied the outer rows, with
their own model predicate, into the subquery: 10,459 calls, and 30,000 for `LATERAL`. Rewriting before decorrelation gave 949 and 506.

`max(created_at) ... GROUP BY customer ORDER BY 2 DESC LIMIT 10` still costs 6,738 calls. It needs an operator that keeps the first row
of each key without sorting by the key. Two `EXISTS` under `OR` still cost 24,317.

## What went wrong
- The first tests of those shapes used `LIMIT 10` and compared rows. Larger LIMITs and tables found what they could not:
  - A driver could lose a wake-up, because pacing asked a full sink for room again. `LIMIT 4000` hung in 11 runs of 20. The race was
    older, but one-row pages made it likely.
  - A filter above a paced window that seldom passed took over 22 s against 1 s. The window now reads ahead like an aggregate.
  - Aggregating by row took 15 s against 0.2 s for 2 million tickets with 25,000 notes. It is now done only if the rows are at most ten
    times the calls at stake.
  - Two prices stay. With `LIMIT 1000` and 300 ms a call, saving 4 to 10 times the calls takes 1.1 to 2.5 times as long. A spilled join
    that finds no match among stored answers takes 12.8 s against 0.5 s, for its 28 or so rounds.
- Sorting a paced aggregate's rows by the `ORDER BY` gave a wrong count for `ORDER BY scale(k)`, since 18 and 18.00 are one group. A
  computed key is now left out if it uses a type whose equal values can differ.
- Pacing an aggregate made `GROUP BY date_trunc('month', ...) LIMIT 100` take over 40 s, against 7.4 s, and saved no call.
  The 12 groups had been guessed at one for each row. Now only keys that statistics describe count.
- A paced `HAVING` that no group passes took 29.8 s with a read-ahead of a quarter, and takes 21.0 s with a half. Unpaced
  it would take about 7 s. That is the price of 4,055 calls and not 84,998 when groups do pass.
- A predicate above temperature 0 inside `EXISTS` asked about its whole table, since a sample must be drawn before a join
  can repeat its row. A semi-join now comes first.

## One demand in place of guesses
The rules that rewrite a subquery row by row ran early, and guessed with thresholds whether pacing would later succeed. They, the pacing and
EXPLAIN now call one function, which gives a node's demand on its input or the reason why there is none. The threshold of 20 rows for each one
taken guarded against a cost that only `SearchTogether` has, and the one on ties against a slowness, so both went. A gate can now be paced by the
next, since rows get an id without a sort. On 1,000 tickets with three notes each, `ORDER BY id`, two workers and a sub-batch of 2, one run each:

| `WHERE` or join | calls at LIMIT 5, 50 and 51 before | after |
|---|---|---|
| a correlated count | 65, 681, 3,000 | 87, 690, 749 |
| `LEFT JOIN` with a model in `ON` | 22, 160, 3,000 | 22, 160, 164 |
| two `EXISTS` | 208, 1,315, 2,694 | 114, 834, 854 |
| two `EXISTS` under `OR` | 2,464, 2,566, 2,566 | 61, 319, 323 |
| `EXISTS` and `NOT IN` | 2,462, 2,680, 2,683 | 98, 816, 820 |
| `EXISTS` and a count | 3,863 at each | 92, 604, 614 |
| a subquery's first match, tested | 2,441 at each | 84, 609, 594 |
| `LATERAL` with `GROUP BY` | 3,000 at each | 58, 283, 301 |

Under an aggregate the count varies from run to run, with the step in which its read-ahead happens to end.

The aim was also far less code, and that was missed: `planner/calls` has about 1,900 lines of code, against 1,800. One mechanism could replace four rules: run the
whole subquery for a batch of outer rows at a time, as a recursion runs its rounds. It was not built. Each batch would wait for its slowest
call, and the inner table would have to fit on one node, so a count over 2 billion tickets would again ask about them all.

Of five generated queries that made one to three more calls than PostgreSQL, one had a left join to groups that nothing read, which is now
removed, and one no longer differs. In three the result is empty, and PostgreSQL never starts the second side of a join.
