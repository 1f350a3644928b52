# Hedging

## The problem

One request in a hundred takes 20 to 40 s, so most `LIMIT 100` queries meet one, and every job ends with thousands. A
hedge is a second bill, and under a `LIMIT` it must fit a cluster-wide slack.

Owners find the stragglers, and the coordinator grants the hedges, in the reply to the report that carries the counts and
budgets anyway. A `LIMIT 100` gives each of 30 owners about three calls, which is too few for a median or a cap of their
own. The median is a geometric mean, because sums of logarithms can be added across nodes.

## The trigger

`lanternfish bench analysts --idle 50 --pause 10 --rows 20000`: 300 analysts, 8 workers, one run each, with the constant
changed in a copy of the code. The machine was badly overloaded (load 50 to 110 on 32 cores), which inflates p99.

| hedge after | queries | p50 | p99 | worst | extra calls |
|---|---|---|---|---|---|
| never | 565 | 28.4 s | 40.1 s | 41.8 s | 0 |
| 2 x median | 1,183 | 1.09 s | 33.0 s | 41.0 s | 3.8% |
| **3 x median** | 1,335 | 1.27 s | 5.0 s | 33.3 s | 1.3% |
| 5 x median | 1,305 | 1.82 s | 4.7 s | 6.0 s | 1.1% |

(Extra calls are from the short phase beside the job that follows, about 130 queries.) I expected the earlier trigger to
be faster and dearer. Its p99 was far worse: 4% of ordinary requests take twice the median, and they used up the cap of
10 before the real stragglers got a hedge. At 3 x median the same happened now and then, when the machine stalled.

So there are now two tiers. Once the cap is used up, as many hedges again are allowed, but only for requests three times
older still. On a quiet machine, before the second tier, 3 x median gave p99 1.79 s beside the job for 1.3% extra calls.

## "Nothing left to send" is not "an empty queue"

The first version hedged whenever a statement's queue at an owner was empty. A packed job of 8 million rows that was short
of CPU had an empty queue much of the time. It stopped sending at 42 s and committed at 71 s, with its last stragglers
unhedged; I put that down to hedges spent on the way, without seeing the counts. Now the queue must also have had no new
input for 200 ms. The same job's last call then came 0.6 s before its commit, though on a quieter machine.

## Budgets use the same reports

A request reserves the most that it can cost, within a ceiling that the coordinator grants. Reservations are some 15
times the usual bill, so near the end of a budget only a request or two fit at a time. At first a stuck owner waited for
its next 200 ms report, and a test with a budget of 3,000 tokens took 24 s. Reporting as soon as a reservation is released
took that test class from 44 s to 8 s.

## Slow answers, and slots

With a median of 10 s and a tail of 20 to 40 s, a hedge sent at 30 s nearly always loses. The rule against losing then stopped hedging after 277, and the job waited 59 s for its last
requests. A large site now hedges at two deviations above the median while it has used under a quarter of its cap, and keeps 0.25% of its calls when it loses. The gain at 10 s was not measured apart.

Under `max_in_flight`, stragglers took half the slots: 700 requests a second of a possible 1,590. Racing one would take a second slot, so it is given up and sent again, once. With 512 slots that
gave 1,485 a second in the steady state, for 1.1% more requests, and never more than 512 open (`bench job --workers 3 --repeats 0 --rows 80000 --max-in-flight 512`, one run).

A job that was taken over did not hedge the requests that it inherited, since its new coordinator knew no median. Owners now report the one that they remember.

## The spread

With summaries of 3 s that never took over 4.5 s, analysts still waited 9 s to hedge a straggler, and their median query took 11.8 s. The trigger is now 3.1 deviations of the log latency above the
median, and at most the old three times. A sum of squares would not do, since 1% at 30 s raises the deviation from 0.35 to 0.58, so owners report a histogram and the spread is read from its 84th percentile.
A young site has heard only its quickest answers, and would hedge a sixth of its requests, so it goes no lower than what earlier statements found.

Hedging sooner made most of a large site's hedges lose. The rule against losing then lowered both tiers below what was already spent, and one run of a 50 s job took 85 s, waiting for a straggler.
That cause was found by reading, not by repeating the run. The late tier now has a count of its own, which losses do not lower, and a little more is kept for the last few stragglers.

## Which requests, when hedges lose

At a median of 10 s, a job of 900,000 rows sent 1,600 hedges the moment its queue ran dry, and then waited 51 s for its last answers. Those hedges went to the oldest requests, which were about to end
anyway. The job's end is set by the requests that were sent last, and by the time those were old enough, the trigger had risen to 30 s.

Once hedges lose, an owner now waits until its youngest request could be hedged, and takes the youngest first. In the simulation, the wait after the last request of 300,000, over five seeds:

| | seconds | hedges |
|---|---|---|
| oldest first | 38 to 45 | 630 to 690 |
| **youngest first, once it is old enough** | 38 to 39 | 650 to 730 |
| starting a quarter sooner | 39 to 49 | 710 to 750 |

Starting sooner spends the cap before the youngest qualify. At 100,000 rows nothing changed, since the cap is gone before the losses are known.

## The quicker gateway

In a pool with medians of 150, 300, 400 and 600 ms, every `LIMIT 100` had some calls on the slowest, and its hedges were timed by the mixture. A job does not mind which gateway it gets.
So a query of up to 1,000 calls at an owner, and any hedge, now waits for a quicker gateway that costs no more, for half of the difference in their usual times. After that any gateway may take it, so no permit idles for long.
In one short night each, with [other changes](spare-cores.md), the median of `LIMIT 100` went from 2.8 to 1.1 s, and its calls from 105.1 to 101.5. By itself, in the simulation of two gateways of 0.3 and 1.5 s beside a job, it takes a query of 100 calls from 3.5 s to under 1.5.

## A straggler that was never hedged

About one `LIMIT 100` in a night waited out a slow answer. A stall could use up all three of its site's allowances. An owner that had just been told to wait for older requests reported again before it had recounted, and so claimed the late allowance for young ones.
And the allowance for the last few opened at 32 due requests, which a query of 100 hardly ever passes. The count is now dropped when the age rises, and the last allowance opens only for half as many requests as it holds. In the simulation, a query whose first 25 calls take 4 s had waited 40 s for its straggler.

On an overloaded machine with 4 workers, one `LIMIT 100` then still took 34 s. By reading, calls that go round a late owner could take all of the LIMIT's slack. Its last four are now kept for old stragglers.

## `LIMIT 100` where 1% pass

It takes about 10,000 calls, and the promise lets only the rows that are lacking, and the slack, be undecided at once. With 8 workers that is 164 at first and 64 at the end, or 30 s of round trips of a third of a second.
Going by the pass rate would be faster, but the next rows might all pass. So it stays, and `model_sub_batch` buys the speed with calls. This is arithmetic, and was not measured again.

## The cost of a grant

On 80 workers, answering owners' reports took 25% to 35% of each coordinator's CPU. Each answer merged every owner's histogram, and any urgent report carried the owner's other accounts with it, the job's included.
The sums now follow each report, and between rounds only the urgent accounts report. The gain was not measured.
