# A search learns its order

**Problem.** `WHERE ai_filter(...) LIMIT 100` asked about rows as the scan gave them, so at a pass rate of 1% it made 10,000 calls. A Python prototype had shown that a linear model, fitted
again after each round of answers, finds 100 rows in a few hundred.

## Where it sits

| Option | Judgement |
|---|---|
| A strategy: sample a pool by draws, run each round as a subplan, and plan the query over the rows that passed | Not built. A query must start as before, so each would become several plans, or be stopped and planned again. A round would wait for its 40 s straggler, a second piece of code would have to keep the LIMIT's allowance, and a drawn pool touches most pages of a table |
| **An order inside the call operator** | Calls under a LIMIT already run in one task, whose window keeps the allowance whichever rows start. So only the choice of the next row is new. No plan changes, rows still leave as they pass, and the pool is the scan's next pages |

The price is that the pool is no uniform sample: rows far down a table are found only by reading up to them. At first a pool of 200,000 rows or 64 MB moved on only as its rows were asked about, so a search
that wanted more than it held fell back to the plain order's price. Now a full pool goes to disk after a round in which under a quarter passed, up to 1 GB. At the input's end those pages take turns in the pool.

The quarter of each round that ignores the scores takes the oldest rows, where the prototype drew them. That makes four times the plain order's rows a bound, and not just an expectation, also on a sorted table.

## Details that matter

- **The question is an example that passed.** The prototype used its features as weights until the first hit. One mechanism does both, and the rejected rows cancel words such as "is this about".
- **The trial stops at 100 rows** once its answers are coming in. Otherwise the window replaces each rejected row, and over 200 have started before the verdict.
- **A short search waits for a round's answers,** apart from overdue ones, and trains on them in the order of asking. So a repeat chooses the same rows, and finds their answers stored.
- **A replay begins with the rows that were started,** and not with those that were read. Its pool may differ, and the rows that passed before would otherwise be paid for on top of the allowance.
- **Features are not kept.** Those of a text take about four times its bytes, so each round computes them again.

## What it gains and costs

[Benchmarks](../docs/internals/benchmarks.md#rare-rows) has the calls: about 280 in place of 10,000. The prototype needed 180, and the trial's 100 rows are the difference. No setting was changed after the first run,
and the details above were not measured one by one. A repeat on those files made at most 11 calls.

Where nothing can be learned, the calls stay the same and time is lost. On 200,000 made-up tickets of 360 bytes, with 5 ms a call on a busy machine, such a search took 6.6 s against 3.0 s. It was not profiled, but it scores
its pool about 14 times, on one core of the coordinator. A search that could learn took 1.1 s there.

Setting pools aside took `LearnedOrderTest`'s search of long rows from 5,002 calls to 519. With it, one search for a BANKING77 label among 600,000 made-up fillers made 472 calls, against 293,223 in plain order, and its repeat made 49.
With random answers it made 288,401 against 234,632, which is 1.23 times. That was one run, and such a ratio varies by about a tenth by chance.
