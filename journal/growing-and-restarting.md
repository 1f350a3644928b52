# Growing and restarting under load

## The problem

The simulation said that growing from 20 workers to 80 lost 0.5 s of the quota. Real processes lost 27 s. The simulation has permits and no JVM, and a new
owner's cost is almost all JVM: it compiles the call path, and reads the store through a client that is cold too, for about 20 CPU-seconds in all.
Every run here is the job at 15,000 requests a second beside 300 analysts, once. [Benchmarks](earlier-benchmarks.md#large-clusters) has the last ones.

## What was found, in order

**Stranded stragglers.** In a rolling restart of 8 workers, 7 analysts' queries took 22 to 30 s. A call whose request was open stayed at its old owner, so as not to be
paid twice. But that owner had no permits left, and so could not hedge it. It now gives the call back once it is due, and that counts as a hedge, so a `LIMIT`'s bound holds.
Keeping a few permits at old owners would have cost quota at every move.

**Small reads.** Over half of a new owner's profile samples were store reads. A segment of one second is about 40 kB, and took two requests to index and two more for each shard that was hit.
It is now read whole. A hit also read all twenty parts of a series, and now stops at the one that has it. Names folded 1,024 shards into 512 bits, so that by arithmetic two thirds of
other owners' segments seemed worth reading. Exact names overran a file name's 255 bytes, through the suffix of an unfinished file, which only a test of whole clusters noticed.

**A restart moved everyone's shards.** With rendezvous hashing, a leaver's shards go to all the others, and its replacement takes some from each. So all 30 owners loaded from the store, twice a restart.

| option | verdict |
|---|---|
| Numbered seats, matched to workers by hash | Needs no state, but where every worker is an owner, one loss displaces a chain of them. Not built |
| **A stand-in that scores by the leaver's name** | One owner's shards move, there and back. A new keeper forgets stand-ins, which costs one ordinary move |

**Growth replaced owners that worked.** The 30 best names of 80 are mostly new. Several cold owners at once fill the askers' backlogs with their calls, and then the warm ones idle too.

| growing to 80 | lost |
|---|---|
| By name, an eighth of the owners a second; 80 workers on 32 cores | 27 s, with a minute at 10% to 90% |
| The same on 20 cores that also ran the gateway and store | about 90 s; the rig was saturated |
| **Only vacancies, one young worker every 2 s**, and the shorter reads of a series; 32 cores | 6.4 s. Four of the ten newcomers shared one machine, which I blamed |
| The same on 80 machines of one core | 7.9 s, so sharing was not the cause |

**Work wandered to cold workers.** Near a job's end the rate fell to a third for 5 s on 80 workers. I took it that lanes which had emptied went to random workers, as each analyst's query did. Both now prefer
the workers that they have used, and 400 workers run the job as fast as 20. But the dip is still there, in a job of 5 million rows and not in one of 1.7 million, so that guess was wrong.

## A small query beside 300 large ones

Reserved memory let it start, but the gateway's queue was fair among users, and 300 users get 40 calls a second each. In simulation a `LIMIT 100` took 8 to 12 s.
Favouring statements that have had little service would favour all 300 for their first minute. So the planner's estimate decides, and a statement that passes twice the bound loses its place.

That was not enough. On 80 machines small queries still waited until the large ones were cancelled: p50 29 s, with 60% of the quota used. I suspected the owners' memory, which on average was nearly empty.
A coordinator's one network thread was at 95%. An owner needs a grant before it sends, and each small query's first report brought all 150 of that coordinator's accounts along, from each of 30 owners.
Beyond 16 accounts, an urgent report now carries only the urgent ones, and the rest take turns. The simulation had shown the ledgers' cost, about a core, and I had let it pass.

That thread then ran at 55%, and small queries waited as before, so it was not the only cause. They stop at about 80 of their 100 rows, which points to a few owners. I suspected `Room`, where 300 statements that each counted as small could fill
the quarter that is kept for small ones. That gap was real and is closed, but closing it did not help. Four owners that I then sampled had no idle CPU, and on three the calls thread got
about 9% of the machine's one core; scan drivers and the compiler took most of the rest. Not yet tried: keeping scans off owners, or favouring that thread.

## A first `GROUP BY`

On 400 workers it took 5.5 s, with a task on each and a link from each to 20 readers. A scan of 20 million rows now takes 64 workers, the same ones for the same files, and 2.1 s. The store was not the same in the two runs.

## A statement's end

It went to every member. Asking only the holders of its lease, or only the nodes that have reported, misses an owner that answers from its store before either message has arrived.
So the coordinator asks the nodes that ran tasks or reported, and each names the owners that it has just begun to ask.

## Not built

A rehearsal of the call path before a worker joins, and a backlog for each owner in place of one for all. Either would shorten what a cold owner still costs.
