# Packing that checks itself

## The problem

Sixteen rows in a request give up to sixteen times the rows on a request quota, but a model can swap answers under valid
ids. Nothing looked for that. Comparing with single answers is not enough by itself, since models also differ from themselves.

## Telling harm from noise

| option | verdict |
|---|---|
| A fixed agreement, such as 98% | A model that agrees with itself 96% of the time can never pack. |
| Ask each sampled row alone twice, and compare two rates | Twice the single requests, for two noisy estimates. |
| **Ask again only where packed and single differ** | The second single sides with one of them. Under noise alone each is the odd one out equally often, so the difference of the two counts estimates the harm, and a sign test judges it. |

A size is trusted while that difference plus two deviations stays under 2% of the rows checked, and rejected when it
passes 2.8 deviations. In between every row is asked both ways, so doubt costs requests and never answers.
[Benchmarks](earlier-benchmarks.md#checked-packing) has the simulated figures. They assume independent rows, and no real model was tried.

## How much to check

A real 95% bound on 2% needs 150 clean rows at each owner, which is more than packing saves on a table of a few thousand.
I took 64, and audits that start at 1 in 16 and thin out to 1 in 500. The price shows in the table: a model that changes 2%
gets about 49 wrong answers past. A late change is caught slowly at 1 in 500, so one odd packed answer brings 48 audits. That
burst is skipped when single answers are odd half as often too; otherwise a noisy model would keep setting it off.

Other rows wait during a trial. At first only two packs' worth could be out once the first 64 were in, which I took for
thrift. With 5% noise a trial needs about a thousand rows, and 600,000 labels took 44 s where an exact model's took 13. The
allowance now grows with the rows checked: 21 and 17 s. (Three workers, 4,000 requests/s, single runs on a busy machine.)

## Where it runs

At each owner, with no messages. A verdict for the whole cluster would cost one trial in place of one for each owner, but needs a
round through the coordinator before the first packed answer, and dies with the statement. At 30 owners the local trials are
about 2,000 requests, an eighth of a second's quota.

Holding a trial pack's other answers until the verdict would save nothing: the single requests are the cost, and the same
number is needed either way. Asking every row of a trial pack alone needs no new state for a call.

## Not done

An answer's key has the model's `pack_rows`, and the tolerance where an `agreement` makes it stricter. At first it said only "packed", so
lowering `pack_rows` out of distrust changed nothing for stored rows, and answers checked to 2% could serve a promise of 99.9%. The key does not
have the size that the checks left. The trial keeps a bad size's answers out of the store, but those from a model that turns bad later stay there.
Dropping them would need a verdict that all owners share.

The test for swapped summaries was only tried on made-up texts.
