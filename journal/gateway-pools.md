# Pools: one queue, and a taker for each gateway

**Problem.** The reference job ran within 6% of one gateway's limit, and buyers reach a large quota by adding up regions. A model could use one gateway.
Its fallback had owners of its own, so an input had two owners, which caused N3 and C18.

## Options

Only the last was built. The others lost on reasoning, so they have no numbers.

| option | why not |
|---|---|
| Split the keys among the gateways by weight | The weights depend on token sizes, latency and other users. A dead gateway moves shards |
| Keep each gateway's owners, and forward requests to them | A second hop for every text, and a second protocol for bills and cancels |
| Shards for each pool, with each gateway's permits split by demand | Every model's rate would depend on a controller |
| Gateways that pools join share their owners, and take from one queue | Chosen |

No call is given to a gateway before it has a permit, so the quotas add up without weights. Retries stay with the gateway that failed, since a row is blamed
only against that gateway's other replies. A gateway that fails its probes gives its calls back. The pools travel in the leader's view, along with the owners.

**The price.** A small gateway gets a large one's owners, and its share may be under one request. Giving it to a few owners for good would stall the other shards whenever it is
the only way, and capping the owners by the smallest gateway would let 5 requests/s hold a pool to one worker. So owners take turns. In simulation, with 12 owners that all wait:

| limit | used |
|---|---|
| 5 requests a second | 95% |
| 60 a minute | 98% |
| 100,000 tokens a minute, in requests of 10,000 | 84% |
| 3 in flight | 92% |

A row on such a gateway can wait for several turns of 5 s.

**The cheapest.** Permits are paced, so "no permit now" would send most of a small burst to the dearer gateway. A call waits 100 ms for a cheaper one. A job keeps about a second
of calls queued, so it fills them all.

## What the simulation found

- A dropped gateway that still had a turn in the fair queue took rows, and nothing looked after them.
- A gateway that was passed over was probed by statements that had only stored answers.
- A row that was given back kept the evidence of an ended trial, and was retried for ever. The first fix cleared evidence whenever a row left, which hid
  the failures of answered rows, and `BlameTest` saw good rows blamed.
- With all gateways down, only those that held rows were probed, so a job could miss the return of another.

## Measured

One run of `./lanternfish bench job --pool --quota 3000 --rows 130000 --workers 4 --worker-memory 1g --warm`, on 8 cores of a busy machine, with every row checked and no limit passed:

| | the four gateways in steady state | useful, from submit to commit |
|---|---|---|
| new processes | 92% to 95% | 79.9% of 38.6 s |
| warm processes | 98.4% to 99.8% | 91.2% of 33.8 s |

The first run spends 6 s compiling. Of the second's 3 s lost, about 2.5 s are its start and its last answers, which do not grow with the job.

At full size the [benchmark](../docs/internals/benchmarks.md#a-pool-of-gateways) met its target of 93% at the first try, with 94.0% to 95.1%. Its cluster used about 7 of the 32 cores, so no second machine was needed.
