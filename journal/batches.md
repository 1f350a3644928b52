# Batches fill the stored answers before the job runs

**Problem.** Providers take half off for batches and the flex tier, and no job could use either. A batch takes hours, while flights, accounts and leases live in memory for seconds.
Neither API makes creation idempotent. [The protocol](../docs/internals/batches.md) is in the manual.

## Options

Only the chosen one of each was built. The others lost on paper.

| Question | Lost | Chosen |
|---|---|---|
| Where a batch enters | As a slow transmitter: every waiting row would hold memory for hours, and a lost owner would lose its batch | The job fills the stored answers, and then runs as usual. A fault in it can cost money, but not a row |
| How to find what is lacking | Running the whole plan with NULL for a missing answer: later calls would be asked about NULLs and partial groups, and the job would write files | A copy of the plan that ends at one step. Its depth gives the round |
| Where repeats are dropped | A shuffle through the store: about 1,250 runs times 1,000 ranges to read for 40 GB | At the key's owner, by a part of each key. A false positive is bought live |
| Who drives | The job's run: nobody would collect after `DROP JOB`, or keep one queue's limit over several jobs | The leader, from the catalog alone |
| Anthropic's lost replies | One undecided creation at a time: a stalled one would stop all the others, and someone else's batch could still match | A candidate counts only once its results carry our ids |

## Wrong guesses

- *A line can be worded without asking the model.* The cap's field, the room to reason and the short wording are all learned from replies, the last from 256 of them. A large round now begins with a live pilot of at most 1%.
- *A collected batch frees its reservation.* It did so in the same review that admitted the next, before its bill was in the job's account. A job with a budget of 300 calls bought all of its 400.
  The acceptance test found that, and so did the simulation, at seed 6.
- *Stalled batches can wait for the cut-off.* With one in twenty stalled, a queue that holds 20 batches is full of them after 400. They are now cancelled once they are most of the queue and others wait.
  They are not sent again, since their lines may be the cause.

## Measured

One run each, with three workers on eight cores of a machine that was overloaded by other work. Every row was checked.

| `./lanternfish bench job --workers 3` with | Result |
|---|---|
| `--rows 500000 --deadline 180 --bad-night --batch-requests 2500 --batch-queue-tokens 40000000` | 134 s. 142 batches, 7 stalled, 35 replies lost, the leader killed. None created twice, no file left. 52.9% of the same calls live |
| `--rows 2500000 --repeats 0 --quota 6000 --deadline 300 --bad-night --batch-queue-tokens 400000000` | 217 s, where live calls need 417. 53 batches, 2 stalled, both coordinators killed. 52.1% |
| `--deadline 400 --agreement 0.98 --compare-live` | 80 s. 487,482 calls in batches and 43,244 live. $7.23, or 27.4% of the exact live job's $26.34 |

## Facts about providers

No provider was called. OpenAI's guide to flex processing gives the batch price and a timeout of 15 minutes. Anthropic's reference gives the paths, and its SDK accepts the fake's replies.
Its 256 MB, the 64 characters of an id, and that errored or expired lines are free come from third parties who quote it. No source was found for whether OpenAI bills a cancelled batch's finished lines. We count them.

## At 40 million rows

Two runs of `bench job --rows 40000000 --repeats 0 --workers 8 --worker-memory 8g --bad-night` on 32 cores sent no batch. Each had to end within 15 minutes.

- With `--quota 60000 --deadline 720`, the live calls alone need 667 s, and the job said that it had no time to wait.
- With `--quota 120000 --deadline 780`, they need 333 s, yet the benchmark printed no reason.

The cause was the listing. Each owner wrote its lines as JSON with Deflate, on one thread, and the job then set twice that time aside for its last pass, on top of the time to buy every row live. Nothing was left, so it withdrew every batch, and did not say so. It now does.

| Change | By itself |
|---|---|
| Lines in binary blocks with Zstandard, with the question once a block | Writing a line went from 20 to 5 microseconds, in one profile each on a busy machine. The second run above still sent no batch |
| The last pass is allowed time only for the share that batches have answered | Not measured apart |
| Hash sets of 46 bits in place of the Bloom filters, which were a sixth of the calls thread | Not measured apart |

With all three, `--quota 300000 --deadline 760` committed after 562 s, at 52.4% of the live price. The run at 120,000 was not repeated after the last two, so the higher quota may be what made room.
Eight hours at 15,000 requests/s would scale to 570,000.
