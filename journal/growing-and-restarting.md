# Growing and restarting under load

## The problem

The simulation said that growing from 20 workers to 80 lost 0.5 s of the quota. Real processes lost 27 s. The simulation has permits and no JVM, and a new
owner's cost is almost all JVM: it compiles the call path, and reads the store through a client that is cold too, for about 20 CPU-seconds in all.
Every run here is the job at 15,000 requests a second beside 300 analysts, once. [Benchmarks](../docs/benchmarks.md#large-clusters) has the last ones.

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
| **Only vacancies, one young worker every 2 s**, and the shorter reads of a series; 32 cores | 6.4 s. Four of the ten newcomers shared one machine |

**Work wandered to cold workers.** Near a job's end the rate fell to a third for 5 s on 80 workers, and never on 20. My reading is that lanes which had emptied went to random workers; I did not trace it. Each analyst's query did go to a random
worker, so each new process made one query slow. Both now prefer the workers that they have used.

## A small query beside 300 large ones

Reserved memory let it start, but the gateway's queue was fair among users, and 300 users get 40 calls a second each. In simulation a `LIMIT 100` took 8 to 12 s.
Favouring statements that have had little service would favour all 300 for their first minute. So the planner's estimate decides, and a statement that passes twice the bound loses its place.

## A statement's end

It went to every member. Asking only the holders of its lease, or only the nodes that have reported, misses an owner that answers from its store before either message has arrived.
So the coordinator asks the nodes that ran tasks or reported, and each names the owners that it has just begun to ask.

## Not built

A rehearsal of the call path before a worker joins, and a backlog for each owner in place of one for all. Either would shorten what a cold owner still costs.
