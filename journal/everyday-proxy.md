# The proxy in everyday cases

**Problem.** A tester (a model) who played a support team found that `agreement` saved nothing with labels from a table, over 128 labels, after another model's filter, or on an hour's new rows.

Figures are for BANKING77 (PolyAI) and MultiDoGO (Amazon) as one table of 39,799 rows and 132 labels, at 0.98, with 3,000 rows held back as a later batch. People's labels stand in for the model. The rounds below were chosen on these rows.

## Labels from a table

Evaluating the subquery in the binder would miss the planner's sorting of lists, and so change the keys of paid answers. Asking for the distinct lists of all rows would scan the table.
So the planner proves from the final plan that all rows have one value, and one row is read for it. That value replaces the argument in the main plan too, so a proxy's numbered labels cannot meet a list in another order.

## After another call

The draw is placed below the earlier calls by construction. Pushing it down as a filter would mostly work, but wherever that declined, the sample would ask about the whole table.
Model predicates normally change their order as they run, which would change the rows that a promise is about, so a proxy fixes the order.

A view is refused, since it hashes all the texts that reach the call before it runs. So is a job with a deadline, whose sample would buy a rare filter's answers at the live price.

## Many labels

Dense weights take 256 MB for 1,000 labels. Rounded to bytes, most are zero: here 5.2 MB held them all, against 33.8 MB, with the same answers. Up to 128 labels the dense form stays, since stored proxies have it.
A calibration row held all its scores, which would be 160 MB, and now holds two differences.

One run on 37,000 made-up texts with 1,000 uneven labels asked about 29%, in 59 s on a busy machine.

## A later batch

The goal was to ask about under half of 3,000 rows, and it is missed at 0.98. Percent of rows asked about, in two seeds each of a scratch program with no audit:

| | The first table | The batch, with 460 calibration rows |
|---|---|---|
| Five rounds on the least sure rows | 57.2, 56.8 | 63.0, 64.4 |
| More, while over 20% of a round's rows were wrong | 49.5, 51.9 | 57.7, 61.2 |
| **The same at 10%, or five times the allowance** | 47.4, 51.2 | 54.1, 59.0 |

I expected the size of the batch's sample to matter, but 390 to 600 rows did about the same. A smaller sample costs less and proves less.
The weights matter more, and further rounds are nearly free, since their rows would be asked about anyway.

A batch's test is hypergeometric, and counts its sample's own right answers. With 416 of 3,000 rows it allows 4 errors where the binomial allows 3. The promise and its confidence are the same.
[Benchmarks](../docs/internals/benchmarks.md#with-a-proxy) has the result in the engine.

A batch is often chosen by a join, as with `id > (SELECT max(id) FROM digest)`, and proxies were filed by all the tables of their statement. Filing them by the texts' tables alone would have hidden those of unfinished jobs, so new weights are filed under both.
