# Similarity joins: leave out the losers, and let SQL pick the winners

The best of 500 articles for 200 tickets took 88 s as a LATERAL subquery. Every pair of vectors was copied into a page,
12 kB a side, before its cosine was computed.

| Option | Verdict |
|---|---|
| A top-k join node that replaces the window above the join | Not built. It would have to repeat SQL's rules for ties, ranks, further sort keys, NULL and NaN, for each spelling |
| An approximate index | Not built. Results must be exact, and tables are rewritten nightly |
| Exact doubles in a blocked loop | Not built. Half the lanes, and the window would still get every pair |
| A hint that lets the join drop pairs that cannot win | Chosen |

The planner adds `among_best(...)`, which is always true, to the join's condition. The join multiplies tiles of unit
vectors in single precision and keeps a pair unless its best possible score, after the worst rounding, is below the k-th
best sure score. Everything above is unchanged and computes in double precision, so the result is that of trying all
pairs. Since any superset will do, the hint also holds when the join swaps sides, spills, or runs on many workers.

A vector that the floats cannot judge (NULL, zero, NaN, another length) is always kept and never displaces another. Only
a pair that passes the rest of the condition may raise the bar, or `a.id <> b.id` would lose each row's real neighbour.

With 1,536 numbers on four busy cores, 2,000 by 2,000 took 0.61 s against DuckDB's 4.3, and 100,000 by 500 took 5.2 s
against 59. DuckDB used only about two of its cores; by its CPU time over four it is 3.5 and 5.5 times slower. The sum
of the chosen ids equals NumPy's in double precision. DuckDB's differs on the larger join, presumably by its floats.

The price: `ai_similarity` embeds both sides before the join, so one side is paid for even if the other is empty. The
rule declines where a LIMIT or a selective condition could spare calls.
