# Where the main job's time goes, on 80 machines

## The questions
On one machine all nodes share the cores, the disk and one MinIO, so no machine can be last, and nothing crosses a network. Only separate machines can say:

1. How far is the main job at full size from its limit, in which phase, and what do the machines wait for?
2. What gives way first when 1,000 analysts, 300 scans and a feed run beside it, and does MinIO in sets of four drives serve more than one set of sixteen did?

## The machines and the method
104 virtual machines with 268 AMD EPYC cores in all, 2 ms apart at the least. 80 workers had 2 cores and `--memory 5g` each, three coordinators 4 cores, the four gateways 8, 8, 4 and 4, and the client 8.
MinIO had 16 machines of 4 cores, in four sets of four drives. The hosts took 8% of the workers' time, and traffic went through tunnels that use the machines' own cores. Each figure is one run.

The table had 2 billion tickets, of which the job's 40 million have whole texts. That is the job's full size, but a fifth of the target's table. The quota was 60,756 requests a second, over four unequal gateways.

`scripts/sample-machine` noted each machine's counters every second, and `scripts/where-time-goes` made the tables below from them.

## The job alone, at 37a230fa
**It took 485.1 s, and the limit is 460.9 s,** so 1.05 times the limit. The limit is its 28,003,545 distinct inputs over the quota. No hardware limit comes near: those calls need about 1,000 s of one core, which is 6 s of these workers.
All 40 million rows were right, at 297 million rows an hour, and no gateway's limit was passed.

| Seconds until a worker's | Half of them | 90% | The last | The tail | Why that one was last |
|---|---|---|---|---|---|
| First request | 4 | 4 | 5 | 1 | It was 78% busy, against a mean of 40% |
| Usual rate of requests | 6 | 8 | 11 | 3 | The same worker, 87% busy, with 1.25 times the mean requests |
| Last first try | 477 | 480 | 481 | 1 | More work: 1.48 times the mean requests |
| Last reply | 478 | 481 | 483 | 2 | The same worker |
| Last file of the result | 484 | 484 | 484 | 0 | All waited for that reply, and then wrote together |

A typical request took between 0.3 and 0.5 s. 99% took under 2 s, and the gateways held the rest for 10 to 60 s, as they were set to. 21,402 were hedged, so the job's end did not wait for those.

| The first 480 s | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 12.5% | 19.4% | 0.0% | 8.2% | 59.9% | 80% busy |
| 3 coordinators | 8.0% | 5.2% | 0.0% | 2.2% | 84.5% | 33% |
| 16 machines of the store | 2.9% | 7.5% | 0.6% | 7.5% | 81.5% | 51% |
| 4 gateways | 18.1% | 26.0% | 0.0% | 8.8% | 47.1% | 61% |

Idle workers waited for permits: the gateways saw 97.5% of the quota in the steady state. The 24 s above the limit are these:

| Seconds | Cause |
|---|---|
| 12 | The steady state's 2.5%. The gateway that is bound by tokens used 94.4%, and the others 97.3% to 98.2% |
| 4.5 | The start: no request for 3 s, and 95% of the rate after 9 |
| 7.5 | The end: the rate falls from second 476 to 482, as owners run dry one after another. The commit comes 3 s later |

So the job alone is near its limit, and what is left to gain is machines. The workers spent 64 cores on it, of which the nodes had 24 and the tunnels 12. The thread for calls took 238 µs a call, against 36 in `bench calls`.
We put that down to 80 askers and 80 owners exchanging small frames, but did not profile it. The busiest owner sent 4.4 times the requests of the least busy.

## The working night
The same job ran beside 1,000 analysts, 300 scans, a feed and a job with a deadline, on workers with empty caches. One worker was slowed at about second 165, and an owner was killed at 215, the leader at 275 and a gateway at 345.

### Before the changes to the store's requests, at 37a230fa
**It failed at second 353,** when the benchmark repeated its `SUBMIT JOB` after the leader's death and that commit timed out. So no row was checked.

| Before the leader's death | |
|---|---|
| Quota used | 91% to 97% |
| Analysts, in each 10 s | p50 2.5 to 7 s, p99 8 to 21 s |
| Workers; coordinators; the store | 55% to 60% busy; 60%; 50% |
| Requests to the store | 1,500 a second: 1,000 for data, and 130 for tables' metadata |
| Cores that the scans got | 13 of 160 |
| The first batch of the job with a deadline | After 120 s |

- **Sets of four drives ended the store's collapse.** The earlier attempts, on one set of sixteen, had its cores full and got a commit every 2 to 22 s. They also had five times the rows, so this is no controlled comparison.
- **The analysts waited while cores were idle.** A quarter to a third of each coordinator's samples were in `Ledgers.grant`, which walked all owners' accounts for each owner's report. In one dump, 62 of a coordinator's sessions waited for a read of the catalog.
- **The leader also ran the job, and its death cost about 40 s of quota.** Only 11.3 million of about 22 million finished rows were in durable pieces. The rest were replayed from stored answers all at once, with workers up to 93% busy and the quota half idle.

### After them, at 2b32fb5e
This had the shared cache, the answers' manifest, commits through the leader and about 37 owners in place of 80. **It collapsed after the first kill,** and was stopped at second 740 with the job at 96%.

| Before the first kill | |
|---|---|
| Quota used | 87% to 95% |
| Analysts, in each 10 s | p50 1.8 to 2.7 s, p99 5.3 to 11.7 s, apart from one stall of 25 s while logs were being copied |
| Requests to the store | About 600 a second |
| The first batch | After 35 s |

- **Fewer owners lost quota.** Each was 64% to 90% busy, and its thread for calls waited for a core as long as it ran, while the other workers were half idle.
- **A new owner read its answers page by page.** One made 200 reads of 35 kB a second for 400 s, and sent almost no request. Its backlog outlived its ownership. On one machine a read takes a millisecond, so no local test had shown it.
- **Small queries waited behind it,** up to 1,100 at a time and for up to 400 s.
- **The leader then took loading owners for slow ones.** It left out 22 healthy workers, one every 9 s. Each one's shards went to another, which loaded and was left out in turn.

Three changes that each passed on one machine made this loop together. Only the cluster showed it.

## The second cluster's question
3. With new owners that read their shards in bulk, small queries that go round a held look-up, and a leader that does not take loading for sickness, does the night end, with every row right, through the same four faults?

## The night that ended, at c378c919
The machines were new ones of the same sizes, and the store began with 100 million earlier answers. The faults came at seconds 55, 115, 205 and 295. The leader did not run the job.

**It took 568.5 s, and the limit is 502 s,** so 1.13 times the limit. The limit is the 25.2 million new inputs and the other statements' 2.8 million calls, over the quota of the gateways that were up.
All rows of both jobs and of the feed were right, as was each answer that an analyst got, and no gateway's limit was passed. The benchmark still failed, since a scan got an error after the leader's death.

| | Target | Measured |
|---|---|---|
| Useful quota, from submit to commit | 93% | 89.6%, and 253 million rows an hour |
| Analysts | p99 3 s, or 5 s for estimates | p50 1.7 s, **p99 41 s**. Outside the leader's death and the first 30 s, the p99 of each 10 s was 2.7 to 15 s |
| A slow worker; a killed owner; a killed gateway | 3 s of quota, p99 5 s | 2.7 s and 6.0 s; 1.7 s and 5.0 s; 2.1 s and 5.0 s |
| The killed leader | The same | 3.4 s and **70 s** |
| The scans' pace, against their own alone | Half | 55% |
| The job with a deadline | In 300 s, at 55% of the price | **382 s**, at 53.2% |
| Requests to the store | 1,500 a second | 327 |
| The feed | 10 commits a second | 6.6, with a median of 0.95 s |

| The whole 568 s | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 44.8% | 16.0% | 0.0% | 8.6% | 30.6% | 85% busy |
| 3 coordinators | 25.8% | 18.8% | 0.0% | 13.7% | 41.6% | 81% |
| 16 machines of the store | 3.9% | 10.1% | 0.7% | 11.0% | 74.3% | 52% |

The scans had 43 of the workers' cores, and calls 9. Half of the workers wrote their last file at second 565, 90% at 565 and the last at 567. The analysts' calls hide the job's other phases from these counters.

Of the 66 s above the limit, **25 were in the last 80 s**, which used 10% to 89% of the quota. Another 7 were in the first 30 s, 10 in the four faults, and the rest in the steady state, which used 85% to 97%.
The job made 16.4 million look-ups that found an answer, where the night before had stored 2.8 million, so it still replays much after a fault. We did not trace whether that makes its long end.

### What stands in the way
1. **Commits and logins stop for about 70 s after the leader dies.** All three nights showed it, the first with the old way to commit.
   We guessed at the client's cores, but they were 85% idle. We then guessed at locks that MinIO keeps for a killed client, but 36 of 36 keys took a write at once after their reader or writer was killed.
   The survivors went on writing about one entry a second meanwhile, and the failed reads had waited in `WritePriority` for a write of their own process.
2. **The job's end,** as above.
3. **Coordinators are short of cores.** Their virtual threads wait for a core twice as long as they run.
4. **A job whose own coordinator dies** has been tried at this size only at 37a230fa.

## The third cluster's question
5. Followers now wait for a leader that reaches the store, and settle lost commits through its entries. Does that end the stop after the leader's death?

## The first night that passed, at f4751256
New machines, a new seed, and the same sizes and faults. This time the leader also ran both jobs, which is the harder case.

**It took 591.7 s, and the limit is 507 s,** counted as before, so 1.17 times the limit. Every row and answer was right, no gateway's limit was passed, and only the dead leader's sessions failed.

| | Target | Measured |
|---|---|---|
| Useful quota, from submit to commit | 93% | 87.2%, and 243 million rows an hour |
| `LIMIT 100`; searches; nearest rows | p99 3 s | 9.3 s; 8.8 s; 8.3 s. Their medians were 1.8, 1.4 and 1.0 s |
| Estimates | p99 5 s | 21.3 s, with a median of 3.8 |
| A slow worker; a killed owner; a killed gateway | 3 s of quota, p99 5 s | 4.6 s and 10.5 s; 2.4 s and 4.9 s; 1.6 s and 9.6 s |
| The killed leader | The same | 9.7 s and 21.8 s. The longest insert took 9.2 s |
| The scans | Half of their pace alone | 287 million rows a second. Alone they got 301 million in this run and 512 in the last, so that 15 s sample is unsteady |
| The job with a deadline | In 300 s, at 55% of the price | **306 s**, at 53.0% |
| Requests to the store | 1,500 a second | 364 |
| The feed | 10 commits a second | 8.6, with a median of 0.54 s |

| The whole run | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 45.0% | 16.4% | 0.0% | 9.9% | 28.7% | 84% busy |
| 3 coordinators | 26.3% | 19.8% | 0.0% | 11.6% | 42.4% | 74% |
| 16 machines of the store | 4.3% | 10.0% | 0.8% | 6.8% | 78.1% | 40% |

Half of the workers, and 90%, wrote their last file at second 589, and the last at 591. That one was an owner, and 77% busy.

**The stop after the leader's death did not come,** in this one run. The likely reason is 9ccb000b, but other changes lay between the two runs too.

**What stands in the way now.** Of the 85 s above the limit, about 25 were in the last 70 s, which used 29% to 87% of the quota. That end is the same in both nights, and has not been traced.
The faults cost 18 s, and the first 30 s cost 8. The rest is a steady state of 89% to 97%, in which the owners' threads for calls waited for a core 1.3 times as long as they ran.

## The fourth cluster's questions
6. What gives way at the target's own size: 10 billion rows in tens of thousands of files, and 1.2 billion stored answers that new owners have never read?
7. Is every row right, and what does each cost, through a power cut of workers, one of a store's machine, a slow disk, and a cut that separates a third of the workers and a coordinator for 30 s?

## The first night at the target's size, at ea855421
The table had 10 billion tickets in 75,388 files, about 87 GB, of which the job's 40 million have whole texts. The store began with 1.2 billion earlier answers, and every node with an empty disk.
MinIO had 20 machines of 3 cores, so there were 108 machines with 264 cores. A quarter of the workers had 8 GB of disk, so that a power cut could act on it, and the others 24 GB.

**The first attempt failed before the job began.** While the benchmark embedded 200,000 texts, a coordinator of 12 GB ran out of memory. An owner had been late, and its outcomes were then read one request each, all at once.
That did not recur after a restart. The figures below are of the second attempt, whose owners had already read the answers' indexes, so only the tables' caches were cold.

**It took 803.7 s, and the limit is 481 s,** so 1.67 times the limit. The limit is the 25.2 million new inputs and the other statements' 4.0 million calls, over the whole quota.
Every row and answer was right through all nine events, and no gateway's limit was passed. Only sessions on a dead or cut-off coordinator failed.

| | Target | Measured |
|---|---|---|
| Useful quota, from submit to commit | 93% | 64.6%, and 179 million rows an hour |
| `LIMIT 100`; searches; nearest rows | p99 3 s | 49.7 s; 48.6 s; 45.1 s. Between the faults, 12.9, 12.5 and 11.9 s |
| Estimates | p99 5 s | 77.6 s, and 17.6 s between the faults |
| The scans | Half of their pace alone | 55%, but that is only 108 million rows a second, and none ended |
| The job with a deadline | In 300 s, at 55% of the price | 376 s, at 69.2% |
| Requests to the store | 1,500 a second | 786 |
| The feed | 10 commits a second | 3.5, with a median of 1.35 s and a worst of 103 s |

| Second | Event | Quota lost in the next 30 s | p99 |
|---|---|---|---|
| 77 | An owner runs 50 ms in every 500, and the 300 scans begin 15 s later | 17.3 s | 29 s |
| 117 | A power cut of three owners, for 20 s | 9.6 s | 29 s |
| 169 | An owner's disk makes 20 operations a second | 10.0 s | 6.9 s |
| 220 | A power cut of one of the store's machines, for 30 s. Its drive kept its unsynced writes, and it served no coordinator | 7.6 s | 13 s |
| 306 | 27 workers and a coordinator are cut off for 30 s | 14.0 s, and 12.3 after it healed | 31 s, and 29 |
| 402 | The coordinator that runs the job is killed | 26.0 s | 83 s |
| 468 | The leader, which has taken the job over, is killed | 26.8 s | 109 s |
| 524 | A gateway is killed, while the cluster is still recovering | 10.4 s | 86 s |

About 7 s of each loss is the low steady state, and not the fault. **That was mostly the rig:** the host took 5.3 of the 8 cores of the largest gateway's machine.
In calm periods that gateway got 40% to 80% of its quota, and the others 80% to 94%.

| The whole 804 s | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 29.1% | 14.9% | 0.1% | 10.8% | 45.1% | 89% busy |
| 3 coordinators | 33.2% | 19.0% | 0.0% | 11.5% | 36.3% | 72% |
| 20 machines of the store | 10.3% | 21.3% | 0.8% | 17.9% | 49.7% | 78% |
| 4 gateways | 11.0% | 12.5% | 0.0% | 33.3% | 43.1% | 79% |

Half of the workers that wrote the result had written their last file by second 738, 90% by 802 and the last at 803. That one was an owner with twice the mean requests.
A typical request took under 1 s, and 99% under 2 s. The end cost about 12 s, where the nights before lost 25.

Of the 323 s above the limit, about 100 were lost between seconds 410 and 530, after the two coordinators' deaths. About 15 were lost when the scans began, and 10 in the cut.
The rest is the steady state, and the dead gateway's fifth of the quota in the last 280 s.

### What gave way
1. **Coordinators drown when many scans begin over many files.** For 25 s the carriers of their virtual threads were full. All calls stopped for 12 s, and the slowest queries waited 20 s for the catalog.
   It came again after each coordinator's death, when its sessions' scans began anew on the others. With a few thousand files, no earlier night had shown it.
2. **A takeover redoes most of the job.** It kept 6.8 of about 22 million finished rows, and the quota stayed under 10% for 30 s.
3. **Sessions take tens of seconds to come back.** After the leader's death the slowest queries spent 47 s outside the engine.
4. **A file's home that has lost the store holds every scan.** The four workers whose endpoint was cut stopped all scans' progress for 60 s.
5. **Stored answers cost 51 GB of reads,** though their whole index is 4.8 GB.

### Preparing it
Writing the files took 3 minutes on the 80 workers, loading them 11, and the answers 4, beside the load. Creating 1,000 users took 578 s beside fifteen large loads, and 124 s alone.
One `INSERT` of all files writes each row twice, since it merges the small files that 160 writers leave in each month. `--load-by-tens` avoids that.
A `UNION ALL` of files was tried for it first, and sends every row through an exchange. The whole run cost 215 core-hours.

## The same changes on one machine
`bench night --seed 31` with its defaults, on 32 cores, three times each and in turn. All six runs passed. The host was busy during the first run of 37a230fa.

| | 37a230fa | fe09cd9b |
|---|---|---|
| Million rows an hour | 160, 183, 183 | 214, 213, 215 |
| Useful quota | 58.5%, 66.6%, 67.0% | 76.4%, 76.3%, 76.4% |
| p99 of `LIMIT 100` | 17.7, 15.3, 14.2 s | 4.9, 5.7, 6.4 s |
| p99 of estimates | 17.5, 18.1, 13.7 s | 7.7, 10.0, 8.0 s |
| Queries that failed with 40001 | 70, 40, 31 | 0 |
| Scans that ended | 8, 9, 9 | 2, 3, 5 |

Part of that gain is the scans' loss: they now get 18% to 21% of their pace alone, where the target is a quarter.

## The changes after the night at full size, on one machine
The same command with `--minio`, three times each and in turn. All six runs passed. The host was busier during every run of 89e2057c, so part of each gain may be the host's. Only the calm third run of e555691d matches the table above.

| | 89e2057c | e555691d |
|---|---|---|
| Seconds that the cores waited for the host | 1,265, 443, 417 | 161, 218, 4 |
| Million rows an hour | 152, 166, 161 | 189, 197, 219 |
| Useful quota | 55.6%, 60.2%, 58.4% | 68.4%, 70.3%, 78.2% |
| p99 of `LIMIT 100` | 9.1, 7.2, 12.2 s | 10.8, 6.4, 5.2 s |
| p99 of estimates | 16.5, 12.2, 17.4 s | 10.1, 11.5, 8.6 s |
| The deadline's share of the live price | 52.6%, 52.7%, 52.7% | 55.1%, 52.9%, 53.9% |
| The scans' pace, against their own alone | 19%, 17%, 15% | 18%, 18%, 19% |

So no gain is proved here. The job with a deadline now ends 40 to 90 s sooner and buys more calls live, which once took it past 55%. That was not traced.

## The fifth cluster's questions
8. Listings now take turns and share their decoded manifests. Do coordinators still drown when 300 scans begin, with the target's 100,000 files? Where do their cores go, and the time of a login after a coordinator's death?
9. How long does the whole-table job take on 80 workers, for a quarter of its 2 billion tickets, and what bounds it?

## The second night at the target's size, at ca3bc56e
The machines had the same sizes, and every node began with an empty disk. The table's 10 billion rows lay in 76,819 files of 68 GB. More loads gave no more files, so the target's 100,000 were not reached.

**It took 649.0 s, and the limit is 457 s,** so 1.42 times the limit. The limit is the 25.2 million new inputs and the other statements' 2.55 million calls, over the whole quota.
Every row and answer was right, and no gateway's limit was passed. The benchmark logged its 300 scans in one by one after the submit, so they began at about second 70. Every earlier night on a cluster had that flaw too.

| | Target | Measured |
|---|---|---|
| Useful quota, from submit to commit | 93% | 73.6%, and 222 million rows an hour. Until the first coordinator died, most 10 s used 84% to 93% |
| `LIMIT 100`; searches; nearest rows | p99 3 s | 70 s; 66 s; 70 s. Between the faults, 18.2, 17.9 and 15.3 s |
| Estimates | p99 5 s | 82 s, and 29.7 s between the faults |
| The scans | Half of their pace alone | 44%, or 108 million rows a second. None ended |
| The job with a deadline | In 300 s, at 55% of the price | 254 s, at 53.7% |
| Requests to the store | 1,500 a second | 901 |
| The feed | 10 commits a second | 2.6 |

| Second | Event | Quota lost in the next 30 s | p99 |
|---|---|---|---|
| 90 | An owner runs 50 ms in every 500 | 4.2 s | 22.5 s |
| 130 | A power cut of three owners, for 20 s | 5.4 s | 10.4 s |
| 181 | An owner's disk makes 20 operations a second | 3.6 s | 7.2 s |
| 226 | A power cut of one of the store's machines, for 30 s | 2.4 s | 5.8 s |
| 286 | 27 workers and a coordinator are cut off for 30 s | 7.2 s, and 5.0 after it healed | 72 s |
| 368 | The leader, which runs the job, is killed | 20.5 s | 98 s |
| 462 | The next leader, which has taken the job over, is killed | 26.9 s | 99 s |
| 525 | A gateway is killed, while the job still replays | 13.9 s | 45 s |

| The whole 649 s | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 27.3% | 14.8% | 0.0% | 12.0% | 45.8% | 80% busy |
| 3 coordinators | 27.1% | 16.8% | 0.0% | 21.2% | 34.8% | 83% |
| 20 machines of the store | 11.4% | 22.7% | 0.7% | 16.7% | 48.5% | 76% |
| 4 gateways | 14.0% | 15.7% | 0.0% | 16.9% | 53.4% | 57% |

### What gave way
1. **Takeovers replayed most of the job.** The first kept 12.1 of about 27 million finished rows. The second, 94 s later, kept 12.7 of about 33 million, and the quota then stayed under 60% for most of 100 s.
2. **The analysts' tail was the read of the catalog.** Between faults it took 0.4 s at the median and 13 to 18 s in the slowest 1%. Calls no longer stopped when the scans began, but that read then took 16 s.
   In a dump 26 s after the leader's death, 203 statements of one coordinator each waited for an empty entry of the log, to settle the dead one's commits.
3. **Logins were not the cause that we had guessed.** A thousand took 12 s. The earlier 47 s had included the time of a try that failed on the dying coordinator.
4. **Large appends were not grouped.** Loads of 92 files each committed once a second, whether 15 or 45 ran, and some waited five minutes. Preparing the table took 15 minutes.
5. **Stored answers again cost 52 GB of reads,** and 16 GB of writes.

## The whole table, at ca3bc56e
On the same machines, with 500 million whole tickets in 3,781 files of 26 GB. **It was stopped at second 387, with 108 million rows done and none checked,** since it was measuring the fake model.

- No call was made for 135 s, with the machines 12% busy. The sample was read page by page, and we blamed a limit of eight workers.
- It then made 8,500 to 11,000 of its 15,000 requests a second, and about 490,000 rows. Workers were two thirds idle.
- We first suspected the askers' windows, then slow owners, and then the owners' permits. Idle owners had queues of 8,000 to 16,000 requests, and the gateway's machine had a megabyte unread on each of their connections.
  Its threads were blocked on the fake model's one lock in 35 of 64 samples. That lock was held while each row of a pack went into two large sets, which now happens outside it.

Both runs together cost 216 core-hours.

## The sixth cluster's questions
10. With the release's code, what do a takeover, the read of the catalog and the night as a whole cost, when the scans begin with the job?
11. How long does a quarter of the whole table take, once the fake model is not the bound?

## A quarter of the whole table, at 3d41b414
New machines of the same sizes, a new seed, and no analysts or faults. **500 million tickets took 710.6 s, and the limit is 630 s,** so 1.13 times the limit. The limit is its 9.45 million requests at 15,000 a second.
Every row was compared: none was missing or repeated, and 99.16% agreed with the model. **Four times that, for 2 billion, would be 47 minutes.** That is extrapolated, and the target is 50.

The sample's first call came before second 30, where it had taken 135 s. The likely cause is 3e60dd82, which fetches a part whole in place of many pages. The first try's blame on eight workers was wrong, since 50 were allowed.
The main pass made about 14,500 requests and 760,000 rows a second, with the workers 69% idle. So the quota bounds it, and the 80 s above the limit are mostly the sample and the learning.

## The third night at the target's size, at d7de4edc
The same machines, with empty disks. The table had 75,276 files. For the first time the 300 scans began with the job.

**It took 547.5 s, and the limit is 458 s,** so 1.20 times the limit. Every row and answer was right, and no gateway's limit was passed.
The hosts took half as much of the workers' time as in the second night, and a third as much of the coordinators', so part of the gain may be theirs. No change was measured by itself at this size.

| | Target | Measured |
|---|---|---|
| Useful quota, from submit to commit | 93% | 84.4%, and 263 million rows an hour. Away from the start and the faults, most 10 s used 93% to 98% |
| `LIMIT 100`; searches; nearest rows | p99 3 s | 19.4 s; 19.9 s; 18.0 s. In calm periods of 10 s, the p99 of all queries was 1.7 to 3.7 s |
| Estimates | p99 5 s | 27.3 s, with a median of 2.3 |
| The scans | Half of their pace alone | 44%, or 184 million rows a second. None ended |
| The job with a deadline | In 300 s, at 55% of the price | 231 s, at 53.1% |
| Requests to the store | 1,500 a second | 1,231 |
| The feed | 10 commits a second | 6.6 |

| Second | Event | Quota lost in the next 30 s | p99 |
|---|---|---|---|
| 97 | An owner runs 50 ms in every 500 | 1.7 s | 4.4 s |
| 137 | A power cut of three owners, for 20 s | 3.3 s | 3.7 s |
| 189 | An owner's disk makes 20 operations a second | 1.5 s | 3.5 s |
| 233 | A power cut of one of the store's machines, for 30 s. It served no coordinator, and its drive kept unsynced writes | 0.9 s | 2.9 s |
| 293 | 27 workers and a coordinator are cut off for 30 s | 4.0 s, and 4.6 after it healed | 61 s |
| 375 | The leader, which runs the job, is killed | 6.6 s | 23.7 s |
| 469 | The next leader, which has taken the job over, is killed | 9.5 s | 19.7 s |
| 532 | A gateway is killed, as the job runs out of calls | 7.0 s, which is mostly the job's end | 3.6 s |

| The whole 548 s | Computing | Kernel and network | Waiting for the disk | Taken by the host | Idle | The busiest machine |
|---|---|---|---|---|---|---|
| 80 workers | 32.2% | 15.4% | 0.0% | 6.3% | 46.0% | 82% busy |
| 3 coordinators | 28.5% | 19.4% | 0.0% | 7.6% | 44.5% | 57% |
| 20 machines of the store | 11.7% | 26.3% | 0.7% | 11.2% | 50.1% | 66% |
| 4 gateways | 12.5% | 16.3% | 0.0% | 8.2% | 63.0% | 55% |

Half of the workers had written their last file by second 512, 90% by 547 and the last at 548. Of the 90 s above the limit, about 36 were the start, 30 the faults and 9 the end.

### What stands in the way now
1. **The job began 36 s late.** While 300 scans started, the coordinators were 93% busy and passed over their leader, and the job's first commits waited. The analysts' p99 was then 20 s. We did not profile it.
2. **A coordinator's loss still makes the analysts' tail.** Sessions on the one that was cut off waited for their client's timeout of 60 s. After a kill, the slowest spent 4 to 7 s logging in again.
   The next leader took 6 and 10 s to take office, so live coordinators [refused statements with 57P03](bugs/Z5690-slow-succession-fails-statements.md), which the target forbids.
3. **The scans made no progress for about 55 s after the store's power cut,** by the benchmark's count, though a file's home that has lost the store now declines. They may have been replaying, which that count would hide.
4. **Stored answers cost 37 GB of reads,** of which 16 were indexes and 14 whole files for merges.

The two takeovers kept 18.0 and 23.7 million rows, and new calls went on beside their replays. This cluster cost 188 core-hours.
