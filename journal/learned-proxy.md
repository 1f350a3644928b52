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

The price is idle quota. At first the gateway's seconds showed three gaps: a count and a scan before the first call, the sample's stragglers and then
training before the main pass, and at the end the last stragglers, then the audit and its own.

| The reference job, three runs each, in turn | Seconds | Between sample and pass | After the pass |
|---|---|---|---|
| Each step waits for the last (40576b3) | 51.0, 46.3, 45.5 | about 4 s | about 4 s |
| **Training starts at 97% of its answers, and the pass asks about the audit's rows** (afb685e) | 43.5, 43.4, 44.3 | about 2.5 s | under 2 s |

Training can do without its stragglers. Calibration cannot, since a missing answer would have to count as an error, so its rows are asked about last and
arrive while the weights are fitted. Running the job's other calls in the remaining gap was not built: two plans of one statement would share a
budget and a lease, for about 2 s. With other work in the cluster, the quota is theirs meanwhile.

## Training: a library, or thirty lines

44,000 tickets of 500 bytes, five labels, one thread, on a busy machine:

| | Seconds | Bytes a row |
|---|---|---|
| liblinear-java 2.44, the same loss and tolerance | 9.9, 10.9 | 12,743 |
| **Our own dual coordinate descent** | 2.7, 2.1 | 1,863 |

liblinear wants an object for each feature of each row, so 100,000 rows would take 1.3 GB. Our rows are arrays of slots, since a
slot's value depends only on the slot and the row's length. That comparison was a scratch program and is not in the history.

Weights are rounded to bytes before calibration, so the promise covers the rounding, and scores are sums of integers that every
machine agrees on. In a packed job the proxy was half of a worker's profile samples. CPU time for a ticket, the best of 12 rounds on a busy machine, in microseconds:

| | Before | After |
|---|---|---|
| **Scores: eight weights added at once in two longs**, 5 labels; 77 | 2.5; 15.6 | 0.7; 5.8 |
| Features without branches, and with a byte for each slot seen | 2.5 to 3.6 | 2.3 to 3.3 |

I expected the unpredictable ends of words to be the cost of the features. The gain was within the noise, so the plainer loop stayed, and the other is not in the history.
Sampled texts are now recognized before they are scored, which spares most repeats.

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

## The audit

Choosing the audit's rows by their text's hash counts a common text many times, and choosing by row in the pass makes a rerun buy new answers. So they
are drawn with the sample. At first they were asked about after the pass, which added a round of stragglers. Now the stored proxy lists their hashes and calls
them unsure, so the pass asks as it meets them, and sees a model that changes on the way. At the end the coordinator compares those stored answers with
what the proxy would have said. A job keeps the texts, or a lost coordinator would cost a second scan of the table.

The audit would not see a worker that applies the proxy wrongly, and a refuted write has paid for its whole pass, though those answers are reused.

The pilot became a test on the first 1,000 answers of the sample. Stopping before the rest saves no call, since they are all reused.

The audit then exposed a fault in hedging. Four runs of five took 84 to 89 s, and in the three whose seconds we kept, the last 39 s were one straggler of the audit. In so short a burst the early hedges lose,
and the rule against losing then seems to have refused all others. Once old stragglers had an allowance of their own, nine runs of nine were free of it.

## A test that could not fail

The first test of the promise ran 200 seeds on 10,000 rows and saw none broken. With the risk raised from 0.05 to 0.5 on purpose it saw 5,
and 14 after drift, and still passed: on so small a table the samples' own exact answers hide a loose threshold. With samples of 1,000 on 30,000 rows,
the true code breaks the promise in 7 and 2 of 200, and the planted bug in 63 and 74.
