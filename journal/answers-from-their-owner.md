# Answers come from their owner

## The problem
0.6.0 let a small statement [go round a late owner](small-queries-through-faults.md#going-round-a-late-owner), and stop waiting for a slow one after 750 ms. Either way it bought an answer that the owner might have.
With a gateway that never repeats itself, two queries then disagreed, and an `INSERT` committed answers that no later query got ([Z5921](bugs/fixed/Z5921-answers-round-a-late-worker-are-not-stored.md), [Z3920](bugs/fixed/Z3920-small-query-skips-a-slow-worker.md)).

## Options
| option | verdict |
|---|---|
| The substitute stores its answer | Rejected. It would replace one that rows have had |
| It offers its answer to the owner afterwards | Rejected. That saves the money, but the query has already returned another answer than the owner's |
| It takes over the shard first | Not built. It would have to fence the owner at its replicas and load the shard, which is what the leader does after about 4 s. The gain is the part of those seconds that a load does not take |
| Every call waits for its owner, and going round is the user's choice | Chosen, as `model_hedging = 'eager'`. Writes, jobs and views never go round |

The pings stay on by default, since small scans keep off a late worker at no risk.

## What it cost
In the simulation of `models/calls`, with eight owners and a quota of 2,000 requests/s. A query of 100 new texts starts every half second for the 10 s after the fault, with three seeds. A starved owner is found slow after 4 s. Times are simulated seconds.

| fault | eager, as in 0.6.0: median | slowest | the default now: median | slowest |
|---|---|---|---|---|
| None | 0.7 | 1.2 | 0.7 | 1.2 |
| An owner runs for 50 ms in every 500 | 0.7 | 1.5 | 0.8 | 1.1 |
| It runs for 0.4 s in every 4 | 1.0 | 2.3 | 2.0 | 4.0 |
| It runs for 0.8 s in every 8 | 0.9 | 1.9 | 3.8 | 6.6 |
| It is killed, and each load takes its heirs 4 s | 0.9 | 1.2 | 4.1 | 8.8 |

So an analyst waits some seconds longer during such a fault, and no longer otherwise. **It was not measured on a real cluster,** and the analysts' waits in 0.6.0's nights were taken with the old default.
