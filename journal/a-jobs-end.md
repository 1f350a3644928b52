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
