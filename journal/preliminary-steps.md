# Preliminary steps, seeded samples, and a view's proxy

**Problem.** A proxy's sample was drawn with `random()`. A job that stopped while it learned bought another (Z522). A materialized view learned again after any change, paid for that, and changed the labels of untouched rows (Z521).
And the code that ran the sample knew only proxies, though estimates, learned order and joins with `recall` must also look at the data before they can be planned.

## The seam

A `Strategy` runs `Subplans`, decides, and resumes planning after a named phase with a rewrite of its own. It verifies the decision after the run. A job keeps what must not change through `Subplans.once`,
and a view through `ViewDecisions`, which commit with its rows.

The first sketch stored each strategy's whole decision for a job. But a proxy's decision is a key in the store, which an audit or damage can delete between runs, so each run must look anyway. A job keeps the seed instead.

## Draws

A draw is a hash of a salt and the row's origin. Training, calibration and audit have a salt each. Calibration rows are then uniform over all rows, also after more have been added, which a second slice of one order is not.
That made the old correction for small tables needless.

The seed is not constant, or a refuted proxy would be learned and refuted for ever, and an earlier proxy would be tried on its own training rows. It follows the list of the question's stored proxies, which a stopped statement leaves as it was.

Rows with no origin, as from CSV, are numbered as they come, and a job stores that sample. Numbering the copies of each text would give them a lasting identity, but takes a shuffle of all texts.

## A view

Its promise is about all its rows, and its labels should not change. Deleting the easy rows makes those two conflict, and then the promise wins.

| Option | Outcome |
|---|---|
| Keep the proxy untested | Broke 95% agreement in 60 of 60 runs, once as many harder rows were added |
| Calibrate afresh | Any move of a threshold relabels rows |
| Test it, and raise its thresholds if it fails | Exact, but new hard rows make it buy and relabel old ones. It is the last resort |
| **The same, but first only for new texts** | Broke the promise in 0 of those 60 runs, and relabelled in none. With like rows added, the proxy stayed as it was in all 60 |
| A proxy for each range of row ids | It would need no set of texts, but rows have no such ids (Z780) |

The runs are `LearnerTest`'s, on made-up texts. Old texts are known by a Bloom filter, which is kept for up to 2 million rows. A sum of the texts' hashes tells when nothing has changed, so `OPTIMIZE` needs neither a test nor a row identity.

**Headroom.** A threshold that just passes its test fails the next sample about half the time. So a view's proxy uses (sqrt(k) - 1.65)^2 of the k errors that its test allows. That has a price on small tables.
Cells are calls as a percent of rows, and then agreement, without the audit. People's labels stand in for the model.

| Data | Agreement | A query's proxy | A view's |
|---|---|---|---|
| BANKING77 (PolyAI) in 8 groups, 13,071 rows, 10 runs | 0.95 | 29.2; 99.2 | 29.2; 99.2 |
| | 0.98 | 29.3; 99.2 | 39.1; 99.6 |
| MultiDoGO (Amazon), 50 labels, 26,728 rows, 3 runs | 0.95 | 29.8; 95.8 | 37.3; 97.3 |
| | 0.98 | 46.5; 98.4 | 58.9; 99.3 |

With 20,000 calibration rows at 0.98 it gives up a sixth of the errors, against two thirds on the smallest table. Its price there was not measured.

**A wrong guess.** A small change was expected to cost a call or two, since the test draws the same rows. That holds for an insert. But a delete rewrites a small file, and all its rows are drawn anew: 686 calls on 12,000 rows (Z780).
