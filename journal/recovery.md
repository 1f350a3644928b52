# Recovery: redo a piece, or replay everything

Answers are stored, so lost work costs a scan and no calls. The question was how much to do again. Jobs have since
got [durable pieces](durable-pieces.md), which replace the piece described here; replay still serves queries.

## What a piece is

A split would be the natural unit. But rows leave the call operator out of order, so a file for each split would stay
open until that split's slowest call came back, and a month of tickets would make thousands of small files. So a piece is
a whole task, with whatever splits it happened to take. Its list of files comes back in its last report, whole or not at
all. A lost piece's splits go back to the front of the line, and a frozen worker that wakes has nobody to report to. To
bound the loss, a piece takes no more splits once it is 60 s old and has 500,000 rows, and its successor starts while its
stragglers wait.

## Pieces against replay

Every other plan is replayed from the start, so the same job can be run both ways by making `Layout.writesInPieces`
false. `bench job --bad-night --submit --coordinators 2 --placement ALL_OPEN --quota 6000 --rows 900000 --seed 5`, at
7ba21a2, one run each:

| | Time (the limit is 105.1 s) | Lowest second after each of the four killed workers | Paid again |
|---|---|---|---|
| pieces | 115.7 s | 4,407; 3,968; 4,396; 4,962 | 0.66% |
| replay | 128.5 s | 3,936; 1,838; 4,547; 2,767 | 0.92% |

The machine was overloaded, and about 5 s of the gap is a slow start in the second run that has nothing to do with
recovery. At this size replay is nearly good enough. But it repeats all the rows done so far at each loss, where a piece
is bounded, so pieces stay.

## What a bad night costs

My guess was that the redone rows would be the cost. They hardly show. Most of it is quota: a dead owner's permits are
out for about 6 s, because its last requests may still arrive. The rest was the window's reaction to a burst of stored
answers, told in [call-operator.md](call-operator.md). With that fixed, and a faster takeover of the job from a killed
coordinator, two bad nights on a quiet machine took 1.06 times a calm run (a97a437).

It then became 1.6 s slower (c693d5b against 866b768), and I suspected the changes to recovery: forwarded answers, greetings to
avoided owners, borrowed shards. The time to the first call showed otherwise: 3.0 to 3.8 s, where it had been 0.9 to 2.2 s.
`SUBMIT JOB` checked its statement by making the text of `EXPLAIN`, which had begun to sample the table. Now it only plans.
In alternating runs that took the night from 82.5, 81.3 and 81.1 s to 78.3, 79.4 and 78.3 s.

## A replay under a model predicate

Holding calls back until a LIMIT has its rows cannot work for a predicate, which must ask in order to find them. The gap
was known from the code and had never been seen, since a single scanning task happens to read in the same order each time.
A join does not: with a worker killed a third of the way through `LIMIT 3000`, the gateway saw 3,942 distinct inputs, and
3,547 under an `ORDER BY` with ties, where 3,048 are allowed.

| Option | Verdict |
|---|---|
| Fail with 40001 instead of replaying | Keeps the letter of the promise, but the user's retry pays the same and has to be typed |
| Carry on without the lost split, and replay only if rows run out | That last replay overspends where a plain one would not have |
| Count the rows received from each task, and restart the task after them | Exact for a scan with one driver; nothing for joins |
| **Keep the first rows, put them out first, and subtract them from the new input** | Covers any input that is the same multiset each time, ties included. Both cases are now within 3,048 |

Only the last was built. It is the one place where rows of two attempts meet, so it is allowed only below a short list
of plan nodes, and fails the statement if a kept row does not come again.

That was not enough, and my test could not see it, because it counted distinct inputs. The fault check counted answers:
4,194 to 4,458 for an allowance of 4,064. The replay asked about the right rows, but the lost worker had owned some of
their answers and had not copied out its last second. So the coordinator keeps the answers beside the rows.

## Smaller findings

- A task that fails must never look finished. It sends no end on its exchanges, and a request for a split from a task
  that was given up gets an error, never "no more".
- Samples above temperature 0 first had random keys, so a redone piece would have paid for all of them again. They are
  now keyed by file, split and position. Keying them by the row's content was rejected: equal rows on two workers would
  share a sample.
- The fault check saw 236 inputs answered for a `LIMIT 138` that was replayed after a pause of all nodes. Either unread
  replies were thrown away or the replay took other rows; the record could not tell which. Against the second, calls now
  wait until the LIMIT has all its rows, and from then on a lost worker is ignored.
- I had left a worker that loses only the store to the S3 client's timeouts. On separate machines, with its packets
  dropped for 25 s, every query that touched it waited all 25 s. Shorter timeouts would fail everything in a short outage
  of the store itself. So a worker reports how long it has heard nothing, and the coordinator moves its work, but for no
  more than a quarter of the workers.
- A write failed the moment its only worker had drained, though a new statement would have waited 15 s. The test for
  joining and draining found it (7ba21a2).
- A restarted worker spent 1.5 s loading classes before its first row. Each node now writes and scans a small table in
  memory as it starts.
