# Judging the engine from outside

## The problem

An engine's own counters can say that the quota held and every row is right while neither is true. The promises are
about what a client gets and what reaches a gateway, so the tests and benchmarks needed a judge that shares no logic
with the engine, and that is cheap enough to check all 40 million rows of a real job.

## Checking rows

| Option | Verdict |
|---|---|
| Join the result to the tickets in SQL, and compare there | The engine would check itself. A bug in scans or joins could cancel out. |
| Read the tickets back through the client | Moves 20 GB of text for 40 million rows, and trusts the scan. |
| Make each ticket again from its seed and id | Chosen. Only `(id, result)` is read, and a bit set finds missing and repeated ids. |

The answer is a hash of the input, so a swapped summary is always caught. A swapped label is caught four times in five,
since there are five labels. The same pass counts the distinct requests, which gives the fewest calls that the job could
have made and so its physical limit. `OvernightJobTest` plants a wrong, a missing and a repeated row to show that the
check notices each.

## Stamping arrivals

The engine runs at 99% of the quota, so a judge whose stamps are 10 ms off can report a false overshoot: after a
garbage collection it reads a bunch of requests at once.

- **HTTP/2.** A permit cools from the answer to a PING, and the service stamps a request before it answers any later
  PING. Its pauses therefore slow the sender, but cannot bunch the stamps past the quota.
- **HTTP/1.1.** A permit cools from the kernel's acknowledgment, which does not wait for the service. So the stamp must
  be the kernel's too. Java offers no receive timestamp, so the first version took `TCP_INFO`'s time since the last
  data. We guessed that a clock tick was close enough. It was not: the stamps were off by -3.9 to +3.4 ms, the permits'
  margin is 2 ms, and the fault check reported 522 arrivals at a quota of 520. Side by side on the same faults, a gateway
  with exact stamps saw 518 and refused none, where ours saw 520 and refused four. The service now peeks at
  `SO_TIMESTAMPNS` through a native call, and 400 test requests fell within 0.13 ms.

Stamps can then come out of order. Keeping every stamp and sorting would grow by 430 MB an hour at 15,000 a second, so
the window is a ring of 10 µs buckets that settles five seconds behind.

A second gateway, written apart from this project in Go, stamps with the kernel's receive time to 10 µs. It gives the
same answers and stats, and `bench job --gateway URL` runs against it.

## What was wrong at first

The first benchmark of analysts sent all 300 of them to the first coordinator in the list, which was also the job's.
They are now spread over all coordinators. The fault that this exposed was real all the same: see
[eighty workers](eighty-workers.md).
