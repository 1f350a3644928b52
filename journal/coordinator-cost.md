# What a small query costs its coordinator

One core ran 55 `LIMIT 100` queries with calls a second, and the aim was three times that. **It was missed.** Bursts and waits for S3 did improve.
Unless said otherwise, the coordinator had one core, and three workers shared eight with it and with other work. The machine's load was 20 to 60 on 32 cores.

## The rate

100 pgbench sessions, in runs of 15 to 20 s. The profile has no hot spot: messages take 27%, planning 10%, the JIT 10%, drivers 9%, starting tasks 8%, binding 6% and the audit's files 6%.
Most of that code runs once for each query, so the JIT is still at work after 10,000 queries, and builds must be compared at the same age.

| Build | Queries served so far | Queries for each second of the core |
|---|---|---|
| Before | 3,000 to 8,000 | 55 to 60 |
| Before | 8,000 to 11,000 | 69 to 81 |
| Answers leave together, and only jobs' leases have conditions | 3,000 to 10,000 | 74 to 95 |
| With all the changes here, and unrelated ones | 3,000 to 9,000 | 46 to 79 |

The second and last rows partly alternated. So these runs prove no gain: the machine's noise and the JVM's age matter as much as the changes. Those were kept because they remove work:

- Each answer woke a driver and a session, and left as a packet of its own. Once all rows have been asked, answers now leave every 100 ms, and the last at once.
- Each renewal of a lease asked every running statement whether it was fresh, and each end cost three messages for each holder. Handling control messages went from 2.4% of the profile to 1.3%.

`bench coordinator --workers 3 --worker-memory 1g --rows 200000 --text-bytes 150 --analysts 30 --warm-up 120 --seconds 40`, whose coordinator is not pinned, gave 37.

A wrong guess was that plans go to workers that never get a split. A scan under a LIMIT already starts on one worker. A cache of plans could save only the 16% of binding and planning.
Not tried: making a small query's calls on a worker that reports for all its owners, and starting from the JVM's ahead-of-time profiles.

## Bursts

One user starts 300 scans at once. These are another user's worst waits, in four bursts before and three after.

| | Before | With `UserTurns` | Target |
|---|---|---|---|
| `SELECT 1` | 1.6 to 5.7 s | 0.3 to 1.0 s | |
| A sum of 3 million rows | 3.4 to 6.6 s | 1.7 to 3.1 s | 1.5 s |
| `LIMIT 100` with calls | 2.3 to 6.4 s | 2.1 to 3.6 s | 3 s |

`SELECT 1` needs no worker, which showed that the run queue of virtual threads was the cause. A permit held while planning would also be held while the store is slow, so a turn holds nothing.
In a model with 200 threads on one core, a socket's reader waited behind 194 to 200 of them with no line, 2 to 15 with a pause of 50 microseconds, and 1 or 2 with one of 2 ms, which slowed the burst by a fifth or more.
Groups' weights do not apply. Why the sum still waits was not found.

## Round trips to S3

Every query read the catalog, and only then began the audit's write. A trial binding on the cached catalog now shows what it will need. The trial allows nothing: the real binding decides, and a wrong guess only repeats the write.
It is not made on a directory, where the read costs less than binding twice.

| Three medians of 30, on MinIO with 25 ms added, both builds at once | Before | After |
|---|---|---|
| `SELECT 1` | 124 to 154 ms | 25 to 45 ms |
| `LIMIT 100` with no calls | 177 to 215 ms | 120 to 161 ms |

The price is that `SELECT 1` no longer shows whether the store answers.
