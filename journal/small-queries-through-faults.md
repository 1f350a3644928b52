# Small queries through faults

## The problem
In each `bench night`, 28 to 57 small queries failed with 40001, and one slow owner held nearly all of them until the leader found it. A query of 100 calls has a row at almost every owner,
and each owner was also the home of its outcomes. So every worker's fault was every query's. For the same reason a query cost the workers twice what it cost its coordinator.

## Outcomes on the coordinator
A query ends with its coordinator anyway, so a table there is never lost before it. The asker makes the entries, which costs no message where the coordinator asks, as it does under a `LIMIT`.

| option | verdict |
|---|---|
| Owners send their offers to the coordinator | Needs little code, but adds two messages for each owner and page |
| The asker only enters, and never looks first | One outcome still holds, but a call is bought again once another statement has replaced its stored answer |
| The asker looks first, and enters last | Chosen. An entry keeps how it was come by, or repeated rows would count as shared where they were cache hits |

The first version chose that table for whatever was no job. That broke every small refresh of a materialized view, which keeps pieces without being a job. I had run the tests of calls and of recovery, and none of views.

## Holding rows
A replay is sound only before the first row leaves. Resuming after it needs an order that repeats, which most plans lack. So rows wait, but only while a worker is needed:
`SELECT ai_summarize(body) ... LIMIT 100` needs none once its rows are found, and streams as before. A cursor's later fetches can still get 40001.

## Going round a late owner
The design asked for one ping that takes 500 ms. An owner that runs 50 ms in every 500 answers within 450 if it has little queued, yet a call takes several such turns.
And a single pause of a sound JVM would then make queries pay for stored answers. So lateness is a share of the last 2 s, compared with the median worker's.

A call that the late owner has is withdrawn, and not raced. If it was sent, its answer is still stored. If it was not, it is bought only once.

- A statement with a budget never uses a substitute. With `max_model_calls = 0`, one would turn a free query into an error.
- The simulation refuted my first bound, of one request for each distinct text plus the hedges. Two rows with one text can go to the owner and to its substitute, before either has an answer. They get one outcome, and a `LIMIT` counts rows, so its bound holds.
- Sound owners waited for the slow one too, as the holder of their replicas: it answered just inside the timeout. A holder that has taken 200 ms is now passed over for 10 s.
- On 80 machines workers were found late 175 times with no fault, many of them new owners with cold JVMs. So a site whose other calls are hits now waits: it would only pay for what is stored.
- I first left out look-ups that a prompt owner holds. On those machines a new owner fell minutes behind on its reads of stored answers, and queries sat at 99 rows of 100. The owner now says so after 2 s, and the asker takes the call back, which needs no hedge.
  The owner does not decide that itself: only the asker sees whether the question is new. Otherwise every first query on cold workers would buy its stored answers again.

Five planted mistakes were each caught: a row that gets its owner's result and not the table's, rows that are not held, hedges beyond the slack, a substitute that stores, and substitutes for stored answers.

## Fewer owners, fewer messages
Eight owners lose about a second of quota when one dies, so more buy little. Beyond eight there is now one for each 2,000 requests/s: 30 at 60,000, where there were 80.
A query of 100 calls then visits 29 and not 57. I first chose 4,000, from the 52 µs that a call takes on one large machine. On 80 machines of two cores it took about 150 µs, and the texts' bytes called for 37 owners anyway.

`bench coordinator --workers 8 --worker-memory 1g --coordinator-memory 1g --rows 200000 --quota 15000 --analysts 20 --warm-up 50 --seconds 25`, with a counter added to the links. One run each, on 8 cores of an overloaded machine, with young JVMs.
A starved node gathers more into each message, which flatters the first column.

| for each query | before | outcomes on the coordinator, and pings | and lingering |
|---|---|---|---|
| Queries a second | 15 | 23 | 24 |
| All messages | 227 | 285 | 169 |
| Of lanes | 77 | 114 | 41 |
| Of replicas | 49 | 82 | 37 |
| Of outcomes | 17 | 0 | 0 |
| Of reports and settlements | 33 | 39 | 41 |
| Of leases and heartbeats | 38 | 37 | 37 |
| Workers' CPU, ms | 136 | 129 | 84 |

I expected the fixed steps for each owner to be the cost. The larger part was each departure and each answer going alone, the answers with a replica's round trip. A small lane's now wait up to 100 ms for company, but never its last.

**What stands in the way.** Each owner still takes a lease, reports and settles, which is 78 of the 169. Only one buyer for the whole query would remove those, and it would have to claim every key from its owner, or two queries would pay for one text.

## A job's replay
On 80 machines, the loss of a job's coordinator or of one owner made 11 to 18 million rows go through their stored answers at once, and the quota was half idle for over 80 s. Lost pieces now start in turn (`ReplayPace`).

**What stands in the way.** That spreads the work, and does not remove it. A lost home voids every open piece, since any may have used an outcome that only it had. Each of 80 lanes holds a piece of 130,000 rows for two minutes,
and a piece cannot be smaller than a split. Fewer lanes would cut that in proportion, but `Breadth` only ever doubles. A replica of each home's unsaved entries would spare the replay after a worker's loss altogether. Neither was built.

## Restarts
A worker that joins a busy cluster makes up to 20,000 calls to a stub on its loopback address, beginning within the 5 s in which it owns nothing anyway. So does an idle worker once a quota is large, which benchmarks that start their clocks later do not count. Giving it a small share first would warm the real paths, but moves shards several times.
With no homes to hand over, a draining worker would have left at once, so it now waits for its open requests. [Z2024](bugs/fixed/Z2024-hand-over-sends-open-calls-again.md) has the coordinator's part.

One small `bench night --faults ROLLING_RESTART` ran at 5,000 requests/s, with 11 nodes on 8 cores of a machine at a load of 60. Four workers were restarted. None of 522 queries failed, and the job paid for 176 answers more than its 504,898.
It lost 53 s of quota in 171 s, with a p99 of 8.8 s, but used only 53% to 70% before the first restart too. **The warm-up's gain, and that of pacing the replay, were not measured by themselves.**
Each worker drained for its full 25 s, waiting for a job's piece that was then done again anyway.
