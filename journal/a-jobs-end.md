# A job's end, and owners that fall behind

## The problem
In [two nights on 104 machines](where-the-time-goes.md), the main job's last 70 s used 29% to 87% of the quota, and lost 25 s. Alone, its end cost 7 s.

We suspected pieces left on crowded workers, and replayed pieces that came last. Both guesses were wrong. Each owner's requests by the second showed this:

| Second | The median owner | The two busiest |
|---|---|---|
| 520 | 1,395 | 1,955 and 1,922, their whole shares |
| 526 | 186, which were the analysts' | 2,145 and 1,994 |
| 550 | 126 | 10,197 and 7,067, on idle owners' permits |
| 583 | 126 | 22,754 and 169 |

One owner sent about 130,000 requests beyond its share in those 70 s, and another 50,000. Both had taken over the shards of slow workers, minutes before, and with them their queues.
Permits go by shards, and so do calls. So **an owner that was a minute behind stayed a minute behind,** and was lent nothing until the others ran dry. Every piece had rows in that queue, and stayed open for that minute too.

The others ran dry six times before the rows had run out. We first put that down to a latch in `Backlog`: asks that pile up at one owner are allowed up to four seconds of an operator's own rate, so one that passes this slows down, and its bound with it.
That is real, but the dips came back on one machine without it. A log of each operator showed **that nothing evened out their rates.** Each kept a second of its own departures queued, and got the quota by the length of that queue, so any rate was as stable as another.
Of four pieces that began together, one had fallen to 15 calls a second, and had asked about 13,000 of its 100,000 rows when the others ended. The quota then idled while it doubled its queue, once in each round trip.

The job then merged its 400 files of about 100,000 rows into 150 before it committed, which took about 2 s.

## What changed
| Change | By itself |
|---|---|
| The leader lends to an owner by the length of its queue (`CatchUp`) | In the simulation at 4,000 requests/s, three of eight owners that were 60 s behind were within 5 s after 90 s, for under 0.1 s of quota. Under a limit by the minute that cost 2.3 s for one owner, and under one on tokens 0.3 s for two |
| The bound on piled-up asks is at least four even shares of the quota | The latch is gone in `BacklogTest` |
| An operator of a job that is below its even share keeps a longer queue, by the root of the ratio, up to 3 s and 2,048 more asks | In the run below, without lending, the slowest piece had asked about 40,000 rows when the fastest had 97,000. Dips of 3 to 7 s had come in two of three runs, and did not in this one |
| Files of 25,000 rows or more on average are left to the automatic merges | The same work, after the commit |

The run is `bench job --submit --workers 8 --rows 400000 --quota 4000 --per-second`, with one owner paused for 2 s in every 9, six times. On eight busy cores, its last seconds had these requests. Each row is one run.

| | |
|---|---|
| With neither lending nor even rates | 3,943, 1,816, 513, 835, 3,038, 378 |
| Even rates | 3,988, 2,099, 605, 1,555, 2,581, 63 |
| Both | 3,933, 2,545, 608, 108 |

A night at full size had the first form of lending, and not the even rates. Its last 20 s were the only low ones of its end, but a gateway's host held the whole night near 80%. The later changes have run only on one machine.

## What failed
- **Lending under a limit by the minute that holds few requests.** With about 170 in a minute, one of 300 fault schedules used only 84% over a minute later. Such a limit now has no loans.
- **Taking a loan back from an owner that did not use it within 4 s.** Under a limit on tokens, a lender whose window is full has a second's credit, and frees nothing for over 5 s. The loan came and went for ever. It now stays while the borrower's own minute is full.
- **Pulling every operator's queue towards its even share, from above too.** The share is only a guess, and embeddings then filled 176 of a request's 256 places. Queries also promise to leave only a second of calls behind.
- **Showing the drift in a unit test.** Two operators on a simulated queue came to one rate even without the change. Only real nodes drifted, and we did not find which delay does it.

## A takeover
The death of the leader, which ran the job, stopped its calls for 8.5 s. The store's counters divide that:

| Seconds | Until |
|---|---|
| 1.5 | The takeover was committed, 3 s after the death. Calls had gone on for the first 1.5 |
| 3.5 | The job was planned, and its log of pieces read, in 16 requests one after another |
| 3.5 | The homes had loaded the table of outcomes, in 5,000 requests and 900 MB. That grows with the work done |

The replay itself cost little. The gateways saw 95% of the quota from 12 s after the stop, while the job's progress stood still for 45 s.

A call was looked up in the table before it was bought, so that a job never pays twice even where the stored answers lack it. But each owner still has the last run's home in memory, and a call that this lacks is new.
Such a call is now bought during the load (`Home.willLack`). Its outcome still waits for the table, so a wrong hint could cost a request, and never an answer.
Taking over the old home's entries would spare the load too. That was not built, since the new run must forget those that were never recorded, and a mistake there gives a row two outcomes.

**Not done: making pieces durable sooner.** A piece stays open until its slowest answer, up to a minute, and then for the next save. Hedging those would cost 1% of the quota all night. In that night the replays cost under 3 s for each fault.

### When no fresh row is left
A night at full size had five faults that each ended every open piece, and then lost the job's coordinator. Only 6.8 of about 22 million finished rows were durable. The quota stayed under a quarter used for 30 s after the new run had dealt its first pieces, with idle coordinators.
Twelve owners were reading stored answers page by page, and no owner had a queue, so hardly any new call was being asked.

By reading, no fresh row was left. Each such fault moved all 32 open pieces to the line of lost units, though half of them had only read ahead. It also let the stage double its lanes, since a replay waits for no quota, and each lane holds two pieces.
[A later run confirmed that, and the dealing was changed](durable-pieces.md#when-faults-come-faster-than-pieces-end).

## A deadline
The job with a deadline of 300 s ended 306 s after its client began. Its entry dated from second 14, so by its own count it was on time. A deadline now counts from the statement's arrival.

Its batches were 94% answered at second 110. It waited for the three stalled ones until about 245, and its last pass then took 60 s, with a slow worker in it.
Waiting that long could save at most 3% of the live price. So a job keeps time for a second pass.

At first it did so once four fifths were answered. A pass is reckoned at twice the listing's time, so after a listing of 35 s the job gave up at that very moment, on batches that were about to end.
By reading, that is why [the price rose](where-the-time-goes.md#the-changes-after-the-night-at-full-size-on-one-machine) from 52.7% to as much as 55.1%. The time is now kept only from 92%, or from 80% if no batch has ended for twice the median batch's time.
In `BatchPatienceTest`, with 2 of 40 batches stalled, none of 800 jobs pays over 55%. With once the median's time, at least two paid 58.8%.

The listing's time also included the passes that lost workers had made it repeat, and now leaves them out. That may explain one night's 69%, whose logs were not kept; it has no test.
The next night at that size, before either change, lost no worker while it listed, and took 254 s at 53.7%.

## Listings that stop a coordinator
On a table of 75,000 files, every call of the cluster stopped for 12 s as 300 scans began. A later takeover took 12 s to plan. Each coordinator's virtual threads had all of its cores, and the leader wrote no ledger for 8 s.
No profile was taken. By reading, each scan lists all files on a virtual thread, which is never preempted. Listings of over 10,000 files now take turns at half of the cores (`ListingTurns`).
A carrier for each, as planning gets, would have left the node's other threads a hundredth of the cores.

## What stands in the way
- **A lost worker still stops every open piece,** and the owners' queues go with them. That cost about 2 s on 104 machines. With no fresh rows left it costs more, since a replay meets its stored answers first: 1.1, 2.2 and 2.9 s in three kills on one machine.
- **An owner that lacks cores cannot be helped by permits.** Its calls wait until it recovers or is found slow. In a night whose hosts took up to half of some owners' cores, two stayed 30,000 and 110,000 calls behind. Moving shards by queues was not tried: a new owner must load its answers, and [that has cascaded](where-the-time-goes.md#after-them-at-2b32fb5e).
- **A limit on tokens is used to about 94%,** since [open requests hold their most](token-limits.md#open-requests).
