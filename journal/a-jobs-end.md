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

The others ran dry six times before the rows had run out. By reading, that was a latch in `Backlog`. Asks that pile up at one owner do not count against an operator, up to four seconds of its own recent rate.
One that passed this stopped asking, so its rate fell, and the bound with it. It stayed stopped until the late owner reached its asks. The others took its part of the quota, and whenever the last of those ended its piece, nobody was asking.

The job then merged its 400 files of about 100,000 rows into 150 before it committed, which took about 2 s.

## What changed
| Change | By itself |
|---|---|
| The leader lends to an owner by the length of its queue (`CatchUp`) | In the simulation at 4,000 requests/s, three of eight owners that were 60 s behind were within 4 s after 90 s, for 0.1 s of quota. Under a limit by the minute that cost 1.9 s for one owner, and under one on tokens 0.3 s for two |
| The bound on piled-up asks is at least four even shares of the quota | The latch is gone in `BacklogTest` |
| Files of 25,000 rows or more on average are left to the automatic merges | The same work, after the commit |

## What failed
- **Taking a loan back from an owner that did not use it within 4 s.** Under a limit on tokens, a lender whose window is full has a second's credit, and frees nothing for over 5 s. The loan came and went for ever. It now stays while the borrower's own minute is full.
- **Pulling each operator's queue towards its even share,** so that pieces would go at one rate. The share is only a guess, and embeddings then filled 176 of a request's 256 places. The uneven rates that we saw are explained by the latch, so this was dropped.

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

**Not done: making pieces durable sooner.** A piece stays open until its slowest answer, up to a minute, and then for the next save. Hedging those would cost 1% of the quota all night. The replay costs under 3 s for each fault.

## A deadline
The job with a deadline of 300 s ended 306 s after its client began. Its entry dated from second 14, so by its own count it was on time. A deadline now counts from the statement's arrival.

Its batches were 94% answered at second 110. It waited for the three stalled ones until about 245, and its last pass then took 60 s, with a slow worker in it.
Waiting that long could save at most 3% of the live price. So once four fifths are answered, a job now keeps time for a second pass.

## What stands in the way
- **A lost worker still stops every open piece,** and the owners' queues go with them. That cost about 2 s on 104 machines. With no fresh rows left it costs more, since a replay meets its stored answers first: 1.1, 2.2 and 2.9 s in three kills on one machine.
- **An owner that lacks cores cannot be helped by permits.** Its calls wait until it recovers or is found slow.
- **A limit on tokens is used to about 94%,** since [open requests hold their most](token-limits.md#open-requests).
