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

## A second profile

`bench coordinator` gave 57.9 on 32 idle cores, or 17 ms a query. The runs below had eight cores that they shared with other work, at a load of 100 to 150. Two builds were compared by running both at once.
With the default eight workers and 100 users, async-profiler saw this between 150 s and 180 s:

| The coordinator's time | Share | Grows with |
|---|---|---|
| Parsing and binding twice, for Parse and for Execute, and reading the catalog | 8% | queries |
| Planning. It takes no sample, and no pass takes 1% | 10% | queries |
| Starting tasks, of which writing the plan as JSON is 2% | 11% | queries |
| The audit's file | 5% | queries |
| Drivers | 7% | queries |
| Requests between nodes, mostly owners' reports and their settlement | 14% | queries times owners, and seconds |
| Lanes and answers | 9% | queries times owners |
| Leases and heartbeats | 7% | both of those |
| Reading `/proc/net/tcp`, and periodic tasks | 4% | seconds |
| The JIT | 9% | falls with age |
| Collecting garbage | 2% | queries |
| Sessions, sending rows and the rest | 14% | queries |

The eight workers together used about 2.5 times the coordinator's time. Of theirs, the calls' loop took 38%, the JIT 13%, requests between nodes 12%, the scan 11% and the control plane 8%.
With three workers and a table of 100,000 rows, a query cost the coordinator 32 ms at first, 15 ms after 4,600 queries and 11 to 12 ms from 14,000 to 23,000. The workers' cost fell from 48 ms to 13 to 17.
A later run with 60 users and 300,000 rows stayed at 17 ms after 14,000 queries, and the cause of that difference was not found. So a warm core runs 60 to 90 a second, and tripling 55 needs less work in every row above.

| Tried | Result | Kept |
|---|---|---|
| Owners remember the call sites that they have decoded | Frames fell from 3.7% of the workers' time to 2.5% | Yes |
| Only the listener's table of sockets is read | 1.9% of the coordinator's time to 1.2% | Yes |
| Each owner's shards are listed once, and a relation's hash leaves out its grants | 0.3% to nothing, with 60 users and three workers. Both grew with those | Yes |
| A statement and its site are encoded once for all owners | Frames rose from 1.2% to 1.6%, with three owners | No |
| A small lane's paid answers wait 20 ms for others | Neither replication nor the coordinator's messages got cheaper | No |
| `TieredStopAtLevel=1` on the coordinator | 19.6 ms for 21.0 after 1,000 queries, where the default goes on to 11 | No |
| C2's thresholds a fifth to a third as high, on the coordinator | 5% less up to 10,000 queries, and 1 to 2% after | No |

The first five together took a query from 19.7, 17.1 and 16.6 ms to 18.8, 17.2 and 16.2 ms on the coordinator, and from 23.6, 20.7 and 21.9 ms to 22.8, 20.7 and 20.5 ms on three workers. That is within the noise.
Not tried: sending the lease, the first grant and the outcome table's shards with a lane's opening. Each is now a round trip from every owner.

## A crowd that waits for memory

With 1,000 users, a fifth of the coordinator's time went on building tasks, most of which were refused: [Z1480](bugs/fixed/Z1480-waiting-users-swamp-the-coordinator.md).
One line for all users would let a statement that does not fit hold up those that do. Longer pauses for all would leave the order to chance. So `AdmissionRetries` lets the oldest eight try often, and the others share a fixed rate.
The price is that a statement that was refused once, and would now fit behind N that do not, waits up to N times 16 ms. Its first try never waits.

These are two rounds of `--workers 2 --worker-memory 1500m --rows 300000 --text-bytes 150 --coordinator-memory 768m --analysts 500 --warm-up 50`, with both builds at once. The new one also had the first five changes above.

| | Before | After |
|---|---|---|
| Queries in 30 s | 1,473 and 1,543 | 2,023 and 1,960 |
| The coordinator's time for each | 27.9 and 23.3 ms | 21.0 and 17.2 ms |
| p50 | 7.5 and 5.8 s | 8.9 and 8.0 s |
| p99 | 64 and 45 s | 26 and 14 s |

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
