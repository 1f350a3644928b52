# Idle permits pull rows

The [first call operator](call-operator.md) bounded its *open* calls, with a window that grew as answers came. That suits answers of 300 ms. Measured
with slower ones at 26a98fa, a job used a third of the quota for its first 30 s, `ai_agg` took 110 s for 10 s of work, and two models in one `CASE` blocked each
other. With 4 kB rows at 10 s the quota was 43% used, since each waiting call held its text twice.

## Bound what is unsent, not what is open

| Option | |
|---|---|
| Start the window at rate times latency | Not built. The latency is not known until the first answers, which is the wait that we want to avoid |
| Ask at the quota's rate, with no feedback | Not built. Repeats, other statements and token limits all make the true rate another |
| **Keep about a second of departures unsent** | Owners report how many of a lane's asks have left their queue. The rule never mentions latency: while permits are idle the queue empties at once, and the target doubles with each report |

Stored answers also leave at once. Counting them as departures would end each replay with a queue of many seconds, which is how the first window went wrong. They get a
tenth of a second, and at most 8,192.

Each gateway has its own backlog. Asks beyond it are parked in the operator, not sent to the owners, so reading ahead for a fast gateway costs memory but no call.

## Texts wait on disk, but not without bound

The first version let an operator spool 4 GB. The test of a stalled gateway then saw 12,496 calls of 100 kB go out, where it allows 2,000: memory was flat, but
the scan had not stopped. Bytes on disk now count for a quarter in the memory pool, which bounds them for each statement and node with no second account.

Boxed embeddings had been hiding two unbounded buffers. Once a vector counted for 6 kB and not 36, six times as many were asked for at once, and
150,000 of them killed a 1 GB worker twice: first through the owner's queue of answers, then through 239 MB of half-received replies. Both now push back.

An embedding still costs about 270 to 350 microseconds of CPU, against a goal of 100. 44% of the profile's samples are in the Parquet writer, which
takes floats one at a time and then tries to compress them. That needs a column writer of our own.

## A LIMIT's window

The slack that the promise allows, workers times 16, was spent at once, so an easy `LIMIT 10` made 650 calls on 80 workers. Now the window holds what the pass rate says is
lacking, times 1.5, and never more speculative rows than 16 and half of those needed. Two things showed up in a simulation with 1% stragglers:

- At 1% passing, a hundred stragglers pile up by the end, which is the whole window for the last row. So an overdue row stops counting as a likely pass, though it still
  counts against the slack.
- Growing by half the rows *judged* starts slowly: 6.06 s at the median for `LIMIT 100`. Counting a quarter of the rejections that the pass rate foretells gave 5.62 s, for 0.4% more calls.

Under `ORDER BY`, a rejected row is free only if it comes before the nth row that is kept or still undecided. One pointer tracks that, and a straggler before it is hedged again
and again, since one hedge in a hundred straggles too.

## A wrong reading

One run of 4 kB rows at 3 s reported 73% of the quota, and memory was suspected. The gateway's seconds showed about 94%. "Steady" had left out only the last 6 s, and with slow answers the
wait for stragglers is 15 s. It now also leaves out the seconds that carry the last 1% of requests.
