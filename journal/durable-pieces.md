# Durable pieces: what a job keeps when it fails

## The problem

Only a bare scan was redone in pieces, and the list of finished pieces lived in its coordinator's memory. Any other job
started from its first row at each lost worker. Stored answers made that free of calls, but not of time. On separate
machines, at 32 million rows, a job with a join to 1,000 rows used 5% of the quota when a worker died each minute, and
made no call at all when one died every 30 s. Losing the coordinator at 30 million rows cost 30 s of the quota.

## The design

Every fragment of a job is a stage, every exchange goes through the store, and a stage's work is pieces that need
nothing from each other. Finished pieces are written to a log, whose segments the catalog links under the job's epoch.

**A piece is found by what it computed, not by where it was.** A stage's key is a hash of its fragment and of the names
of the files that all its pieces share. A piece lists the hashes of its splits. A run keeps a piece if the key is equal
and all its splits are still to be read. I first meant to store the plan and number the pieces. That would have needed
separate rules for a changed model, a moved target and a refresh. With keys, all three are the same case:

| What changed | What is done again |
|---|---|
| A model's name or temperature before `RESUME` | The stages that call it, and those after them |
| One file of an `UPDATE`'s target | The pieces that read that file |
| A shared input was lost before it was recorded | Every piece that joined to it, so no table mixes two values of `random()` |
| A materialized view's source gained a file | That file |

The price is that a job's plan must not depend on which workers are up, so it is planned as if for 8.

## Options

| Question | Built | What lost |
|---|---|---|
| A join to a small side | It stays in the scan's piece, and the small side is staged once | Staging the join's output before the calls: see below |
| Large joins and aggregates | Always staged | Streaming first and staging after a loss. It needs both paths in one run, and the first loss would still cost all the work done. Not built |
| How a piece gets its rows | It asks for splits until 100,000 rows have passed its filter | Fixed ranges: with a filter that passes 1%, pieces would have 1,000 rows and 600 would wait for stragglers at once (by arithmetic) |
| Sorted files from many pieces | Sorted again, which can spill | A merge, which holds a page of each of thousands of files |
| A write that fails while the store is down | The piece is done again, from stored answers | Retrying in place, which holds memory for every piece that ends during the outage |

Staging against a piecewise join: `bench job --submit --join --workers 4 --quota 6000 --rows 900000 --seed 5`, whose limit is
105.2 s. For staging, `CallInputs.needsSpreading` was made true for every job. One run each, on an overloaded machine.

| | Time | First call | Cluster CPU |
|---|---|---|---|
| The join stays in the scan's piece | 112.5 s | 1.7 s | 131 s |
| Its output is staged first | 120.8 s | 7.8 s | 151 s |

Staging holds up the first call for a whole scan and a write, and that grows with the table. So it is used only where a
piece could not otherwise be bounded, or where samples need their rows' places.

## Calls without the store

A piece reads all its input to the worker's disk while the one before it is still asking, and writes its output only at
its end, on a thread of its own. The holder no longer needs to read the catalog in order to go on: only coordinators
commit, so if none of them knows a newer version, no cancel has been missed. Driver threads that are stuck in the store
are replaced, or analysts' scans would take them all.

Each kind of store request was held for 20 s in turn, through a relay before MinIO, with 2 workers at 1,000 calls a second.
One run each; the keeper's votes had landed too.

| Held | Seconds of quota lost in 30, at 26a98fa | Now |
|---|---|---|
| Nothing | | 0.4 |
| Catalog reads | 18 | 0.3 |
| Table reads | 15 | 0.3 |
| Table writes | 8 to 14 | 0.3 |
| Every request | not tried | 0.3 |

## What faults cost now

The overnight job with a join: 9 million rows, 15,000 requests a second with the slow tail, 8 workers and 2 coordinators,
a directory as the store. **All on one machine, which other work kept overloaded**, since no separate machines could be
had. One run, with every row checked; 0.6% of the inputs were sent again. "Lost" is seconds of the whole quota that
brought no new input, and a calm 30 s lost 0.8.

| Fault | Rows done | Lost | At 26a98fa, on separate machines |
|---|---|---|---|
| A worker killed every 30 s, six times | 1.2 to 4.0 million | 2.5, 1.6, 1.1, 1.1, 1.2 and 1.3 s: 95.1% used | 2 to 8 s each at 1 to 5 million; all of it at 32 million |
| The job's coordinator killed | 4.5 million | 0.7 s in 50 | 9 s at 10 million; 30 s at 30 million |
| Every node killed and its disk wiped | 5.2 million | 20 s, beyond 10 s of being down | 73 s at 34 million |

The wipe misses the aim of 15 s. The job was dealing pieces 2 s after the nodes were up, and the first calls came about
12 s after that. The nodes came back on new ports, so the keeper could not know that the old ones were dead; I did not
separate that wait from the loading of answers.

With 4 workers at 1,000 requests a second and one killed every 10 s, the job took 1.31 times the quota's limit, against
1.33 before and an aim of 1.25. Pieces do not help there. Most kills halved the rate for about 4 s, and some cost nearly
nothing, which suggests that it is the dead worker's permits, and that few workers hold them at that rate.

## What went wrong

- **More is open than I reckoned.** I expected a million rows in open pieces. After the wipe, 3 million of the 5.2 million
  rows done were in none that had been recorded. The coordinator had been killed 50 s before, and a redone piece that
  holds rows never asked about meets new stragglers. Pieces also overshot to 165,000 rows, which is since corrected. It
  costs little, because fresh splits are dealt first and the redo runs beside them, and it does not grow with the job.
- **A test that stamped each row with `clock_timestamp()` proved less than it seemed to.** The planner computes the stamp
  below the call, so it was staged with the input. The test now checks that a resumed job looks up fewer answers than it
  had paid for, and fails when pieces with calls are forgotten.
- **A job that won at its second try reported both tries' rows.** The test of a race found it.
- **A sample is tied to its row's place in a staged file.** If that file is made again, as when the target gains a
  column and also loses a race, its samples are bought again. A call straight on a scan is not affected.

## A LIMIT in pieces

A job whose LIMIT stopped a model predicate streamed, so each failure replayed it whole. Staging its calls would ask about every row.

| Option | Verdict |
|---|---|
| One piece at a time, each with the rows still lacking | Exact, but each waits 40 s for its stragglers after 7 s of asking: 15% of the quota, by arithmetic |
| Start the next piece as if the stragglers will be rejected | Can pass the promised calls by as many as are undecided, about 4,500 at 15,000 a second |
| Stream, and change to pieces after the first loss | An unordered replay picks other rows, and pays for them |
| Give the next piece what would be lacking if every undecided row passed, and do it again if it reaches that too soon | Built first. Never too many calls, but 171 s against 101 s for streaming, and 249 s with an `ORDER BY` |
| The same, but wait to start it until few rows are undecided | 180 s |
| **The same figure, raised while the piece runs** | 105 s, and 109 s for the `ORDER BY`. Nothing is done twice |

Those are one run each on a busy machine, with 4 workers at 8,000 requests/s and the slow tail: `LIMIT 80000` where a fifth passes, which is 50 s of the quota, and `LIMIT 50000` in order.
The tests passed with the first form; only the gateway's count by second showed its fault. A cautious limit is always short, by the undecided rows that are then rejected, so every job ended its LIMIT three
times, and each end waits 40 s for stragglers that a LIMIT may not hedge.

The planner turns the call's own limit into pacing, so pieces differ only in their allowance. They read straight from the scan, one after the
other, because staging two billion rows for `LIMIT 100` would be far worse than any replay. Below 2% of rows passing the plain filter, one reader could not fill a quota, so those are staged.

## A sort's last step

It was one piece on the coordinator. A sampling stage before the sort, as Spark has, needs a new operator and a second pass. But the runs that pieces leave are already sorted, so each notes
every 8,192nd key with its record, and the coordinator cuts the merged samples into ranges. The samples also say which rows of each run a range must read. Ties are broken by run and position, so
`ORDER BY status` is shared out too.

## When faults come faster than pieces end

In two nights [at the target's size](where-the-time-goes.md#the-first-night-at-the-targets-size-at-ea855421), a takeover kept 6.8 of about 22 million finished rows, and then 12.1 of 27 million. In the second night, a further takeover 94 s later
found only five more pieces durable, and the quota stayed between a quarter and 60% for 130 s.

**Why so little is durable.** A piece must get through all of this without the loss of any owner, since each is a home of outcomes. The figures are by arithmetic:

| Seconds | For |
|---|---|
| 25 to 125 | Asking: 133,000 rows at a 16th to an 80th of the quota |
| Up to 75 | Its last calls, at an owner that is behind. One had 154,000 queued |
| Up to 60 | Its slowest answer. A replay sends the open requests again, and one in a hundred of those is slow in turn |
| Up to 10 | The next save |

Those nights had a fault every 40 to 90 s.

**Why the quota idled.** The log noted only how far units had been dealt. Each fault dealt a new set of pieces, so soon no unit was fresh, and the lost ones were redone in order, with the fully answered ones first.
`bench job --submit --bad-night --takeover-at 150 --workers 10 --worker-memory 1g --rows 3000000 --quota 9000 --seed 5` shows both at ca3bc56e4. Its takeover kept 0.36 of about 1.8 million rows, with all 24 units dealt.
On the cluster the owners looked up only about 200,000 stored answers a second, by the time that the replay took.

### What was built
Units wait in three lines: fresh, half asked and lost. The log notes them in the record that it already wrote every 5 s, so there are no more requests or files.

`DealingSimulation` runs the real dealing on modelled workers at the target's size. The table has the mean of eight seeds, each with five lost workers and then a takeover. Its floor is 1.2 s, for reading.
It leaves out the takeover's own time and owners that are behind, and lets owners look up 500,000 answers a second. "Lanes" is how far the first run had widened.

| Seconds of quota lost in the 30 s after the takeover | 15 lanes | 30 | 60 | 80 | Rows durable, at 30 lanes |
|---|---|---|---|---|---|
| One line for every lost piece, as in the first night | 2.4 | 8.8 | 13.5 | 15.5 | 47% |
| Half-asked units first, sharing the lanes equally with fresh ones | 2.7 | 3.0 | 3.8 | 3.6 | 72% |
| The same in twice the usual lanes | 1.3 | 1.3 | 1.4 | 1.8 | 70% |
| **The same, with a half-asked piece's pages in random order** | 1.2 | 1.2 | 1.2 | 1.3 | 71% |
| Random order and twice the lanes, with no fresh pieces beside | 2.9 | 2.6 | 1.2 | 1.2 | 73% |

Three later changes have tests, and no measurement of their own:

- Lanes grow only by the time in which they work on new calls. A cold start or a stall used to double them every 2 s, for good.
- Beside new calls, at most half as many workers replay, or as many if the replay would outlast them. Owners look calls up in turn.
- Once a replay has started all its rows, its open calls go to the head of their queues and are hedged. That costs at most one request for each straggler that the fault met.

**On one machine no gain in time was shown.** These are single runs of the command above, on eight cores that other work shared unevenly. The limit is 233.6 s, and every row was right.

| | ca3bc56e4 | Three lines | And random order, a narrow replay and hedges |
|---|---|---|---|
| Time | 266.6 s | 268.8 s | 274.8 s |
| Paid again | 0.57% | 0.52% | 0.58% |
| At the takeover: million rows kept; fresh | 0.36; 0 | 0.38; 0.24 | 0.47; 0.36 |
| Quota lost around the takeover | 2.5 s | 4.9 s, with 2.9 s of planning | 2.7 s |
| Requests in the lowest second after each of the last four kills | 379, 348, 0, 177 | 135, 1,512, 2,766, 1,850 | 2,545, 2,853, 3,529, 1,594 |

The stops have gone, but there the replay takes the cores that the new calls need, so the same work is only spread out.

### What lost
| Option | Why |
|---|---|
| A lane for each line | The quota was full, but each fault added a set of half-asked pieces, so all slowed down. At 30 lanes no row was durable after four faults. It was never committed |
| Smaller pieces | More files, and the minute for stragglers stays |
| Hedging every piece's stragglers | 1% of the quota and the bill, all night |
| Pieces that outlive a lost home, by offering their unsaved outcomes again | It would make a lost worker cost seconds of work, though not a takeover. Not built: running tasks would have to change epochs |

**So a fault still repeats a minute or two of look-ups.** They no longer come before the new calls.

## Still open

A LIMIT that stops calls through an aggregate, a window, a union or a gate still streams: its state spans rows, so pieces would have to be cut between groups. A window with no partition, and a recursion, are one piece.
