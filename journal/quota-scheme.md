# The quota: permits that cool from delivery

## The problem

No sliding second at the gateway may hold more than the quota, through crashes, pauses and network cuts, and nearly all
of the quota should still be used. Three schemes were compared in a small model before any code was written (80 senders,
15,000 requests/s; the worst second as a share of the quota):

| | calm | 10% cut off for 3 s | all cut off for 3 s | steady use |
|---|---|---|---|---|
| a token bucket on each node | 199% | 199% | 400% | 100% |
| leased, paced shares | 99% | 129% | 396% | 99.0% |
| permits that cool from delivery | 100% | 100% | 100% | 98.7% |

Anything that counts sends loses to a cut that heals, since the kernel delivers what it held all at once. Cooling from
the reply instead of from delivery used 61% of the quota, because of the 40 s tail. The model left out lease moves and
keeper failover. Everything below was measured on the real code in the simulation, unless it says otherwise.

## Catching up after a late timer

Worker stalls of 1 to 30 ms every 100 ms, 8 workers, 15,000 requests/s. An even 100 ms holds 1,500. The guard was 2 ms.

| catch-up allowed | used | busiest 100 ms | first 100 ms after idling |
|---|---|---|---|
| none | 34.9% | 541 | 528 |
| 5 ms | 98.2% | 1,503 | 1,548 |
| **40 ms** | 99.4% | 1,554 | 2,070 |
| 200 ms | 99.9% | 3,720 | 4,472 |

With none, a timer of 1 to 2 ms allows one request a wake-up. With 200 ms, a burst comes back every second, since its
permits cool together. Use falls with distance whatever the setting: 98.8% at a round trip of 5 to 10 ms and 96.0% at 25
to 50 ms. That is the price of waiting for proof of delivery.

### Longer stalls

On a full machine a collection stops a worker for 70 ms on average, and at times for 300. What passed 40 ms was lost. An owner that had requests waiting now keeps up to half a second of missed turns,
and takes them at a pace a fifth higher, so the burst that comes back each second is a mild one. The windows still bound every request. Near a real limit nothing is made good.

With one of 8 workers stalled for 50 to 200 ms in each 100, the simulation uses 94.0% of the quota, against 89.2%. Its busiest 100 ms holds 1,815, against 1,537.

## How many owners

80 workers; `OwnerCountTest` runs each row. The wait is for random arrivals at 90% of the quota.

| quota | owners | 100 requests on an idle cluster | p99 wait | largest share |
|---|---|---|---|---|
| 50/s | **1** | 2.0 s | 0.4 s | 100% |
| | 5 | 2.6 s | 4.7 s | 22% |
| | 17 | 4.0 s | 30 s | 7% |
| 15,000/s | 8 | under 1 ms | under 1 ms | 13.5% |
| | **30** | under 1 ms | 16 ms | 4.6% |
| | 80 | under 1 ms | 91 ms | 2.5% |

Small shares round badly and sit idle by chance. Large ones put more of the quota and the stored answers on one death.
One owner for each 500 requests/s stayed. Its cost at 50/s is that the owner's death stops all calls for 5.6 s.

## Per-minute limits

They use the same permits with a 60 s window. Three things needed more.

- **A request heavier than a share.** Borrowing from the keeper, and a bucket whose depth follows the heaviest request,
  were worked through on paper. Both put request sizes into the ledger so that a successor could honour them. Dealing
  fewer owners, so that a share is either the whole quota or millions of tokens, needs no protocol. At 3 million tokens
  an owner, with some requests of 300,000, use was 95.3%. Letting a heavy request's wait count toward its pacing made it
  97.1%; the final code, at 4 million, gets 98.4%.
- **A dead owner's share** would be out for a minute. Each renewal now caps the owner's running total 3 s ahead, and the
  keeper remembers a minute of reported totals, so the share comes back as it cools. One of 8 workers killed every 30 s
  leaves 97.3% used.
- **Sharing a shortage.** While a lost owner's permits are out, all owners get the same part of their share, or a
  restarted worker's shards would have none. Applied to per-minute limits too, that cut the 97.3% to 88.6%, so it is not.

## Backing off after 429s

The keeper cuts the rate to just under what was accepted, and owners brake by themselves during the second that takes.
The first version is in `bab7dea`. Its weak cases, and what they became:

| case | first version | now |
|---|---|---|
| real limit 50 of 100, refusals use up the window | 69.6% used, 2.3% refused | 92.3%, 0.75% |
| real limit 7,500 of 15,000, likewise | 92.6%, 0.54% | 96.4%, 0.18% |
| 20% refused at random | 77.6% used | 94.4% |
| back to the quota after 30 s of refusing everything | 32 s | 13 s |
| back to the quota after a halved limit lifts | 12 s | 23 s |

- Where refusals count, the accepted rate understates the limit. The cut now goes back to the last rate that was clean.
- Learning the noise from every calm second crept upward at low rates, until 6.2% were refused in steady state. Above
  the known ceiling the estimate can now only fall.
- A brake that grew with the share of refusals seemed gentler, and was worse: 1.5% refused against 0.5%, since it found
  a balance in which the gateway kept refusing. A fixed pause stayed.
- Creeping near the known ceiling cut refusals by a third or more, and is why the climb back is slower.
- On real processes, two refusals in a second that was slow for another reason halved the rate for 14 s. A few refusals
  are now set against the recent peak. Doing that for all but heavy refusals made the first cut too shallow, and the
  excess was learned as noise.
- The case of 50 of 100 stays marginal: over 12 seeds, 91% used on average and 86% at worst, and up to 1.06% refused.

### When a try at the limit overshot

The test of a halved limit on real processes failed once, with 25 refusals in 1,500 arrivals. The simulation had one seed and no stalls. `HalvedLimitTest` added both: a limit of 250
under a quota of 501, and about two stalls a second of a node or of the path to the gateway. It showed three causes.

- **Excess was learned as noise.** The owners' brake holds refusals near 10%, so the second cut looked useless, and 10% became "usual". What was left of that ten seconds later hid the
  next try's refusals for four seconds. Now two cuts must be useless first, and noise is forgotten once five of its refusals in a row have failed to come.
- **A pace does not bound a window.** 40 ms of catching up is the whole 4% margin, and a stalled path bunches more. Near a real limit an owner now caps its permits in use, as it does for the quota.
- **The keeper takes two seconds.** An owner that is refused now lowers that cap at once.

The share of seeds with 1% refused in any of three 6 s stretches, from 10 s after the limit fell:

| | no stalls | stalls of up to 60 ms | up to 300 ms |
|---|---|---|---|
| before (300 seeds) | 0.7% | 20% | 53% |
| a cap only after a refusal, and 15 ms of catching up (300) | 0 | 0.3% | 6% |
| the standing cap, and a fast climb once noise is confirmed (1,000) | 0 | 1.7% | 2.8% |
| **the standing cap** (1,000) | 0 | 0 | 0.1% |

The fast climb was meant to undo needless cuts, but a few refusals at the limit itself passed for noise, and it then ran far past the limit. With no stalls the worst stretch went from
20 refusals to 2. Use is the same there, and went from 83% to 87% with the longest stalls. The price is paid under random refusals: at 2%, use fell from 98% to 94% over two minutes.

## The slack for a frozen process

The first slack was a thousandth of the quota, on the guess that a freeze would hardly ever land between the lease check
and the write. The first SIGSTOP of a real worker, on an overloaded machine, gave 507 requests in a second against a
quota of 501, which is 8 over what was dealt and exactly one gathered write. A write now holds no more requests than the
slack, and the slack grows to 8 by 2,000 requests/s. Twelve more freezes, over HTTP/1.1 and HTTP/2, put no second over.

That slack covers one owner. `FrozenOwnersTest` freezes every owner before a full write, then their successors, and wakes
them all at once. It shows the requests in the window in which they wake:

| quota; owners frozen | slack for one write | **a write kept for each lost owner** |
|---|---|---|
| 15,000/s; 30 | 14,992 | 14,796 |
| 15,000/s; 60 | 15,323 | 14,860 |
| 50/s; 5 | 54 | 49 |
| 600 a minute; 5 | 601 | 591 |

- A slack for all 30 owners is 240 requests. With that many held back, 97.5% of the quota is used, which misses 98%, and
  it still would not cover their successors. Smaller writes would shrink it, for more system calls. Neither was built.
- We know of no way to have the kernel refuse a write to a TCP socket after a deadline.
- A late write does harm only once the keeper has dealt its permits to another. So the keeper keeps one write's worth of
  a lost owner's share, which costs nothing while all are well. It cannot tell a frozen node from a destroyed one, so
  that ends after ten minutes, and takes at most a tenth of a limit: one dead worker must not stop a quota of 1 a second.

## What real processes showed

Mean use of per-minute limits was as simulated. Two other things were not.

- **A gap in every minute.** The token pacer made good up to 1 s, so a job began with a burst of 3,196 requests in a
  second, against 1,470. A minute later the window was full early, and one second had 90. The wait earned the next burst.
  In the simulation a second held 10% to 200% of an even share.

  | token catch-up | a second's share | mean and worst use over 500 fault schedules with heavy requests |
  |---|---|---|
  | 1 s | 10% to 200% | 98.1%, 81% |
  | 40 ms | 96% to 104% | 97.6%, 83% |
  | **40 ms, or 1 s just after the window was full** | 97% to 104% | 98.0%, 89% |

  The worst cases are single seeds, and partly chance. The real run's emptiest second then had about 80% of its neighbours'.
- **Empty slots.** The dispatcher slept 10 ms when it got no permit. With `max_in_flight = 32` and answers in 50 ms, 90.9%
  of the slots were in use. Waking it when a request ends made that 99.6%, for the same CPU.

## Waking for a permit

An owner that is refused a permit slept for 10 ms at least, to save wake-ups. Permits come back in the bursts that they left in, so each idled for half of that. It now wakes when the next
burst is due, if that is 5 ms or more away. One owner at 1,900 requests a second, side by side on an overloaded machine: with the gateway 80 ms away the median second went from 90.95% to 91.26%,
of a possible 92%. Nearby it made no difference, and neither did it to the CPU.

## The guard

It began as 0.2% of the window, for clock drift. The fake model then stamped HTTP/1.1 arrivals by the kernel's 4 ms
tick, and saw 2,002 in a second at a quota of 2,000 with no fault at all. That was the instrument's error, but a real
gateway may keep time as coarsely, and its count is the one that matters. With a guard of 4 ms the same run's busiest
second was 1,992, which is what is dealt. It costs 0.2% of the quota.

## Left as it is

When a worker joins a busy cluster, the others' grants fall at once and the newcomer's rises as their permits cool. On
four real workers that lost half a second of the quota. Lowering grants in steps would save some of it, for several more
ledger writes at each join.
