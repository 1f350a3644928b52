# The learned proxy

The quota was 99% full, so only fewer calls a row could make the overnight job faster. A Python prototype had shown that a
linear model on hashed n-grams can answer most label calls, with a binomial test for its threshold. This records how that
became part of the engine. The texts are BANKING77 (PolyAI) and MultiDoGO (Amazon), whose people's labels stand in for a model.

## Where it sits

| Option | Why not, or why |
|---|---|
| Rewrite the call in the binder, as `coalesce(proxy(text), call)` | Not built. The sample would be drawn before filters above a view are pushed down, so the promise would be about other rows than those that reach the call |
| Learn inside the call operator, from the first rows | Not built. The first rows are no uniform sample, and a replay would learn something else |
| **Passes around the finished plan** | The planner cuts a count and a sample out of the final plan. The coordinator asks, trains and stores, and the call operator answers from the stored proxy. No rule of the planner knows about it |

The price is idle quota. In the reference job with a proxy, the gateway's seconds showed 3.5 s before the first call (a count
and a scan, on new JVMs), about 3.5 s between the sample and the main pass (its stragglers, then training), and 4 s at the end (the
last stragglers, then the audit and its own). That is why it takes 47 to 50 s for 36 s of calls, and misses the goal of 45. Closing
the gap means running the summaries in a pass of their own during training, which was not built.

## Training: a library, or thirty lines

44,000 tickets of 500 bytes, five labels, one thread, on a busy machine:

| | Seconds | Bytes a row |
|---|---|---|
| liblinear-java 2.44, the same loss and tolerance | 9.9, 10.9 | 12,743 |
| **Our own dual coordinate descent** | 2.7, 2.1 | 1,863 |

liblinear wants an object for each feature of each row, so 100,000 rows would take 1.3 GB. Our rows are arrays of slots, since a
slot's value depends only on the slot and the row's length. That comparison was a scratch program and is not in the history.

Weights are rounded to bytes before calibration, so the promise covers the rounding, and scores are sums of integers that every
machine agrees on. Scoring takes 6 to 10 microseconds for a ticket.

## Settings

Percent of rows asked at 98%, samples included, with the file as the whole table. Four seeds each, so a point or two is noise. The
prototype had 55 on both.

| | banking77 | multidogo |
|---|---|---|
| A random training sample only | 58.6 | 51.4 |
| **Half random, then four rounds of the least sure rows** | 45.5 | 47.5 |
| Six rounds | 42.0 | 45.5 |
| No weighting by rarity; rarity to twice the power | 46.5; 48.0 | 47.9; 49.8 |
| Cost 0.5; 2 | 47.2; 46.5 | 47.6; 50.0 |
| Runs count as much as words; a quarter | 48.3; 46.7 | 48.3; 48.4 |

Only the rounds matter, and they are nearly free, since the least sure rows would be asked about anyway. We took five, because an easy
task pays for every round. They were chosen on these two files; `banking8` was first run afterwards. No statement chooses anything on its
calibration rows. Rounds need every row in memory, so a large table has none.

## The audit comes last

The design had the audit run inside the main pass. Choosing its rows by their text's hash counts a common text many times, and choosing by row
makes a rerun buy new answers. So the audit's rows are drawn with the sample, and asked about once the pass has ended, before the commit. That
still sees a model that changed meanwhile. It would not see a worker that applies the proxy wrongly, and a refuted write has paid for its whole pass, though
those answers are reused.

The pilot became a test on the first 1,000 answers of the sample. Stopping before the rest saves no call, since they are all reused.

The audit then exposed a fault in hedging. Four runs of five took 84 to 89 s, and in the three whose seconds we kept, the last 39 s were one straggler of the audit. In so short a burst the early hedges lose,
and the rule against losing then seems to have refused all others. Once old stragglers had an allowance of their own, nine runs of nine were free of it.

## A test that could not fail

The first test of the promise ran 200 seeds on 10,000 rows and saw none broken. With the risk raised from 0.05 to 0.5 on purpose it saw 5,
and 14 after drift, and still passed: on so small a table the samples' own exact answers hide a loose threshold. With samples of 1,000 on 30,000 rows,
the true code breaks the promise in 7 and 2 of 200, and the planted bug in 63 and 74.
