# One outcome for a call within a statement

**Problem.** Five open bugs had one cause (Z571, Z625, Z315, Z570, Z470). An owner worked out what a statement had seen from the shared answers, which change and
whose owners move. It used failure keys, copies of replaced answers, gaps, three sets of shard marks and two clocks, and each had a hole.

**Chosen.** A table for each statement in which the first entry wins. [The answer store](../docs/internals/answer-store.md#one-outcome-for-a-call) describes it. The entry is made at the one
place where a result leaves for a row, so a fault in sharing can now cost money but not an answer. It replaced `Predecessor`, the copies and gaps, the shard marks, `UploadWait` and `KeptAnswers`.

## Options
These were judged by reasoning. Only the chosen one was built.

| option | why not |
|---|---|
| Versions in the shared store, pinned at a statement's start | Needs an order between starts and replacements. It misses replacements made blindly, and misses under `'only'` |
| Entries as records among the stored answers | Every cache hit becomes a replicated write, and stays in the index for a day |
| Only digests in the table | When the stored answer differs, a job could only start afresh. Small statements replace answers blindly after a loss, so that would be common |
| Each piece saves the outcomes that it used | Exact for `RESUME`, but its size follows rows and not distinct calls, and a lost home needs a barrier across all tasks |
| Homes fixed at the start, from the assignment | Every task would carry 80 peers, and a three-row query would depend on all 80. With claims it depends on three at most |
| Fencing off a home that has lost the store | An outage of the whole store would redo the open pieces again and again. Going through the coordinator costs nothing |
| A replica of each home | Would spare the redo after one loss, for a second replication protocol. Worth trying if that redo proves dear at 80 workers |

Failures are still noted among the stored answers, but only so that a lost home does not make a run pay for them again. Without shard marks, that takes a second look-up for each miss.

## What the simulation found
Putting the stored answers' protocol into the simulation came first.

- Z625's guessed cause was wrong; its page has the real one.
- A first version sent an answer to a remote home before it was replicated. Its buyer died 5 ms later, the job got it from the table, and a later run paid again (seed 95).
- Asks waited for ever if a worker dropped a table while it was loading (seed 98 of `OneOutcomeTest`).
- Two old tests had limits inside their own spread. With the old code, `theNewOwnerHedgesSlowOnes` met its 3 s on 2 of 10 seeds (1.4 to 3.4 s), and `badRowsAmongGoodOnesNeedNoProbeAndFewTries` its 20,399 requests on 3 of 10 (20,398 to 20,401).

## What it costs
A lost worker now redoes all of a job's open pieces that call models, and not only its own. A query that has returned rows fails with 40001 if it needs a lost home, though it had no task there.
A running statement keeps a second copy of its distinct answers in the store.

`./lanternfish bench job --submit --rows 200000 --workers 3 --quota 5000 --again`, alternately with seeds 1 to 3, on 8 cores that other builds were using. The figures are the cluster's seconds of CPU:

| run | 3c73b383, without the table | da8132d3, with it |
|---|---|---|
| Cold, 143,000 calls | 89.9, 88.2, 86.3 | 94.3, 94.4, 94.0 |
| Again, from stored answers | 6.5, 8.0, 8.8 | 8.1, 9.0, 9.4 |
| Again, on wiped workers | 30.2, 36.0, 33.4 | 39.3, 37.6, 39.4 |

The cold run costs 7% more, against a spread of 4% among the runs without the table. It took 33.7 to 35.4 s either way. The other two cost about 15% more, against spreads of 17 to 30%.
These JVMs were new, so the figures include compiling. At full scale it was measured only [together with other changes](earlier-benchmarks.md#the-reference-job).

With `--quota 3000 --bad-night`, which killed two workers and a coordinator, the job took 64.7 s with the table and 59.8 s without, in one run of each. Both had every row right, and paid for 1.3% again.

On an idle 32-core AMD EPYC, `./lanternfish bench job --submit --join --bad-night --coordinators 2 --rows 1000000` took 56.4, 55.7 and 55.4 s at d85c6616, in turn with 54.9, 53.1 and 53.6 s at ab2ea7d3. Every row was right, and both paid for 0.9% again.
So the three kills cost about 2 s more than they did. Redoing all open pieces is the likely cause, but that commit has other changes too.
