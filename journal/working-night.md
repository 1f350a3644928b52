# A working night: all the targets in one run

## The problem
The pool, deadlines, fair shares, the feed and slow workers each had a benchmark of their own, and none ran beside another.
`lanternfish bench night` composes their parts. [The benchmarks](../docs/internals/benchmarks.md#a-working-night) describe it.

## Choices
These were made by reasoning, and only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| How a gateway dies | Having it answer 503 keeps its counts, but tests no refused or cut connection, and cannot follow a machine that someone else stops | Its process is killed. Its counts are read five times a second, which also shows when it was up |
| When faults strike | At fixed times, a quick run misses some and a slow one has them all at its start | By the share of the job's calls that the gateways have seen |
| Earlier nights' answers | Buying 20 million takes over five minutes at the full quota | They are written to the store. A tenth of the job's own are really bought, so that it must find them among the rest |
| A failed check | Stopping there loses the other findings of a long run | Every check runs, and the figures are printed with the verdict |

## What it found
The first runs had 2 million tickets, 10,000 requests/s, 6 workers, 200 analysts and 60 scans, on 32 cores whose load was 60 to 100 with other work. So their times say little. No row was wrong, and no limit was passed.

- Beside the scans, the slow worker was not left out: [Z1410](bugs/fixed/Z1410-slow-worker-among-busy-ones.md). It was found after 200 s before the fix, and within 30 s after it, in one run each.
- Meanwhile the leader ran out of native memory: [Z1411](bugs/fixed/Z1411-expired-requests-fill-native-memory.md). The first guess was that Netty's allocator kept its large chunks. But 80 peers that sent it messages of up to 2 MB made it hold only 30 MB.
  A run with the detection of slow workers turned off showed one full socket, with 332 writes waiting behind it.
- A dead gateway was logged once for each statement and owner: about 700 lines a worker in 80 s. It is now logged once a minute.

After those fixes, one run with `--rows 1200000 --quota 6000 --workers 6 --analysts 150 --scans 30 --deadline-rows 80000 --deadline 150`, at a load of about 60, made useful calls with 70.5% of the quota, at 0.636 calls a row.
The deadline was met at 50.9% of the live price. The analysts' p50 was 2.0 s and their p99 21 s, with the longest waits before the slow worker had been left out. A fed row was visible after 0.12 s, or 0.82 s at p99.

### At its full size
On 32 idle cores, 8670fe69 made useful calls with 44.7% of the quota, and the analysts' p99 was 18.9 s. Scaled-down runs on a busy machine then showed four causes. Their parts in that figure are not known.

- Fencing off the slow worker could stop every owner: [Z1524](bugs/fixed/Z1524-fenced-home-stops-all-calls.md).
- The scans took the cores from the calls, and the memory from small queries: [Z1520](bugs/fixed/Z1520-scans-keep-calls-from-the-cores.md) and [Z1521](bugs/fixed/Z1521-one-users-scans-fill-the-pool.md).
- Queries listed each other's files: [Z1522](bugs/fixed/Z1522-each-query-lists-all-outcomes.md).

Of 15,650 queries, 32 failed with 40001, and were run again. A query does that if it loses a worker, or a slow home, after it has sent rows. The count fits those that were open at such a moment, but their messages were not kept.

After the fixes, one run with `--rows 2200000 --text-bytes 250 --quota 6000 --workers 5 --coordinators 2 --analysts 80 --scans 40 --deadline-rows 80000 --deadline 120`, at a load of about 115, had 74.8% useful. Its deadline was missed by 6 s.

| Its time | Quota used in each 10 s | Analysts' p99 in each 10 s |
|---|---|---|
| Until the slow worker was left out, which took 23 s | 28 to 47% | 7 to 24 s |
| The next 30 s, in which a worker died | 64 to 84% | 11 to 47 s |
| The other 120 s, in which the leader and a gateway died | 76 to 95% | 2.7 to 6.9 s |

## Open
- The analysts' p99 comes from the slow worker. Queries pile up until it is left out, and most end only 10 to 20 s after that. That second part is [now shorter](slow-workers.md#a-worker-too-slow-to-hand-over).
- In the full-size run, the job's last tenth used 26% of the quota. The scaled-down run did not show that.
- A job with a deadline lists its calls again if a worker is lost meanwhile. With a slow owner it did not finish that in its 100 s, and bought everything live.
- Useful quota use counts every answered request of the other statements, so it includes the calls that their searches make beyond a LIMIT.
- In a run on MinIO in which every worker and coordinator was killed at once, one search of the vector index took 131 s with its retries. The nodes were back after 25 to 55 s. The cause was not traced.
  An independent tester (a model) could not repeat it in four such restarts of five nodes, one with `ai_embed` beside jobs under a per-minute limit, and one beside 16 scans. The slowest search took 37 s, and none took over 7 s more than `cluster up`.
