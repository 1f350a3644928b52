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

- Beside the scans, the slow worker was not left out: [Z1410](bugs/Z1410-slow-worker-among-busy-ones.md). It was found after 200 s before the fix, and within 30 s after it, in one run each.
- Meanwhile the leader ran out of native memory: [Z1411](bugs/Z1411-expired-requests-fill-native-memory.md). The first guess was that Netty's allocator kept its large chunks. But 80 peers that sent it messages of up to 2 MB made it hold only 30 MB.
  A run with the detection of slow workers turned off showed one full socket, with 332 writes waiting behind it.
- A dead gateway was logged once for each statement and owner: about 700 lines a worker in 80 s. It is now logged once a minute.

After those fixes, one run with `--rows 1200000 --quota 6000 --workers 6 --analysts 150 --scans 30 --deadline-rows 80000 --deadline 150`, at a load of about 60, made useful calls with 70.5% of the quota, at 0.636 calls a row.
The deadline was met at 50.9% of the live price. The analysts' p50 was 2.0 s and their p99 21 s, with the longest waits before the slow worker had been left out. A fed row was visible after 0.12 s, or 0.82 s at p99.

## Open
- A job with a deadline lists its calls again if a worker is lost meanwhile. With a slow owner it did not finish that in its 100 s, and bought everything live.
- Useful quota use counts every answered request of the other statements, so it includes the calls that their searches make beyond a LIMIT.
- In a run on MinIO in which every worker and coordinator was killed at once, one search of the vector index took 131 s with its retries. The nodes were back after 25 to 55 s. The cause was not traced.
  An independent tester (a model) could not repeat it in four such restarts of five nodes, one with `ai_embed` beside jobs under a per-minute limit, and one beside 16 scans. The slowest search took 37 s, and none took over 7 s more than `cluster up`.
- With the slow worker left out, the scaled-down run still used only about half of its quota. Only an idle machine can show whether the other work was the cause.
