# EXPLAIN's prices of sets, lists and refreshes

**Problem.** An independent tester (a model) found prices that were far off, with no warning. Every set-returning function was taken to give ten short values, and `array_agg(DISTINCT ...)` to hold every row.
An incremental refresh was priced as a full one. `PricesTest` now compares each estimate with what the statement uses.

| Query | Estimated before | Used |
|---|---|---|
| 10 tickets by `unnest` of 50 labels | 10 calls | 500 |
| Long comments in JSON arrays | 1,000 calls | 300 |
| 50 labels from `array_agg(DISTINCT ...)` | 3.1 million tokens | 0.3 million |

| Option | Judgement |
|---|---|
| Better guesses in the planner's own estimates | Not built. Statistics say nothing of what is inside JSON, and a changed join order costs an unfinished job its pieces |
| **Run the function on EXPLAIN's sample, and count what an aggregate collects** | It sees lengths, repeats and later filters. It stops after 200,000 generated rows, so a large sample is judged by its first part |

The first row had a second cause, which the test found by chance. Columns count as being of one table if their tables have as many rows, so the pairs of two equal tables were priced as one table's rows.

**A refresh by rows** is priced by the plan of its new rows, after the same count of the changed files that the refresh begins with. To find the changed groups after a deletion takes a scan of all keys and a scratch table, which
EXPLAIN should not need. So a refresh by groups or by files is priced as a share of the whole.
