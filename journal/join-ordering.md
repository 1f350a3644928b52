# Joins are ordered greedily, from file statistics

## The choice
Calls cost far more than joins, so the aim was only to avoid a bad order. The next join is the one with the
smallest estimated result. No exhaustive search was built to compare with. A 64-way join binds and plans in
0.3 s, and a filter with a call and a LIMIT in 1 ms once the JVM is warm (single timings on a loaded machine,
with made-up statistics).

Iceberg's metadata has row counts and bounds but no distinct counts. The usual estimate divides by the larger
side's distinct keys, and with only upper bounds for those it is too low: `l_orderkey` can only be bounded by
lineitem's 60 million rows, which puts lineitem joined to orders at 15 million. So keys are taken to be foreign
keys and the smaller count is used. That errs high when a short list is joined to a large table's own key.

## What went wrong
All 22 TPC-H queries were right at scale 0.02 while the estimates were broken, since small inputs forgive any
plan. Preparing to read the plans at scale 10, and then reading them, showed three faults.

- Statistics were asked for only the columns in a scan's filter, so join keys had none.
- A sample of a file's first 1,000 rows took `l_orderkey`, which is clustered, for a column of 241 values. The
  join in query 3 was estimated at 195 billion rows against an actual 302,114. A sample now counts as complete
  only if its second half brings few new values. The estimate became 3.1 million.
- Queries 2 and 17 read their subquery's outer keys twice, and joining the result back was estimated at 2 rows
  from two inputs of 2,000. The join back now supplies the empty groups itself, and is taken to keep its rows.

## Estimates of calls need more than a count of values
The same statistics feed EXPLAIN. For `status = 'open'` on 120,000 sample tickets, 4,500 rows qualify.

| estimate from | rows |
|---|---|
| 1 over the number of distinct values | 40,000 |
| the first 1,000 rows of 12 files | 1,616 |
| rows from across a row group of 12 files | 5,607 |

The first rows were a wrong guess: open tickets are the recent ones, within a file as well as within the table.

Even the last way gave 1,214 rows when the same tickets lay in other files, and none knows that the 4,500 rows hold
3,620 texts. So EXPLAIN's figures now come from running the filter and the arguments on a sample of whole rows, which
is exact at this size. That takes 30 to 900 ms, too long to do for every statement, so planning keeps the statistics.

## What is left
There are no run-time filters, and a HAVING is guessed to keep a third. So query 18 hashes all 60 million
lineitem rows to meet 624 orders, and query 21 hashes lineitem twice.
