# Earlier benchmarks

Runs of earlier commits, each beside the run that replaced it. [Benchmarks](../docs/internals/benchmarks.md) has the current figures, and the method of each under the same heading.

## The reference job

At d0c2afa6 it took 74.5, 74.2 and 73.9 s, and 248, 240 and 229 s of CPU. [The closing checks of 0.5.0](closing-checks-of-0.5.0.md#cost) have the latest comparison.

Alternating runs on an otherwise idle 32-core AMD EPYC, with the fake model:

| Commit | Seconds, each run | Steady use | Useful use, start to commit | Calls a row | Bill | Cluster CPU, s |
|---|---|---|---|---|---|---|
| **d0c2afa6** | 74.5, 74.2, 73.9 | 98.8% to 98.9% | 94.2% to 94.8% | 0.704 to 0.705 | $26.4 | 248, 240, 229 |
| ab2ea7d3, in turn with it | 74.6, 74.3, 74.1 | 98.7% to 98.9% | 94.0% to 94.6% | 0.704 to 0.705 | $26.4 | 240, 202, 216 |
| a537cd24 | 74.1, 73.9, 74.1 | 98.8% to 98.9% | 94.6% to 94.8% | 0.704 to 0.705 | $26.4 | 225, 218, 233 |
| b6bea6cd, in turn with it | 73.7, 73.7, 74.1 | 98.9% | 94.7% to 95.1% | 0.704 to 0.705 | $26.4 | 180, 167, 178 |
| 9b2b69e | 73.8, 73.5, 74.1 | 99.4% to 99.5% | 94.7% to 95.2% | 0.705 | $26.4 | 348, 333, 392 |

d0c2afa6, which has the table of outcomes, pools and fair shares, takes ab2ea7d3's time with 11% more CPU by the medians. The first pair ran on a contended host.

a537cd24 gives 73 million rows an hour, 5.6% over the physical limit. Its time is within 0.4 s of b6bea6cd's. The median CPU is a quarter higher, probably because each answer is copied to a second worker. 9b2b69e took turns with c345181, which took 73.5 to 74.1 s.
With the gateway 80 ms away (`--rows 700000 --behavior round_trip=80ms`), steady use was 91.6% in both of two runs.

Beside 300 analysts who each ask `LIMIT 100` every 20 s (`analysts --idle 6 --rows 400000`), their p99 was 1.87, 1.89 and 1.76 s at 6cb9487, and
1.82, 1.72 and 1.87 s at 26a98fa, in turn. Hedges added 1.3% to their calls in both.

The list of missed targets gave this job's CPU as about 190 s until after a537cd24 was measured.

## A real night

One run each, on a 32-core AMD EPYC. That of 26a98fa shared it with other benchmarks.

| Commit | Seconds | Over the limit of about 220 s | Busiest minute | Analysts' p50, p99 |
|---|---|---|---|---|
| **6673f43** | 233.9 | 1.07 times | 597 million | 9.9 s, 13.7 s |
| 26a98fa, which counts prompt and cap | 262.2 | 1.19 times | 548 million | 11.7 s, 14.5 s |

## Faults on separate machines

| Fault | Rows done | Lost | Target | At 26a98fa | Analysts' worst wait |
|---|---|---|---|---|---|
| The job's coordinator killed | 30 million | 1.9 s in 60 | 3 s | 30 s | 7.9 s |
| A worker killed every 30 s, eight times | 31 to 35 million | 1.4 to 2.3 s each: 94.9% of the quota used, 94.2% for new inputs | 95% | All of it | 7.0 s |
| Power cut and disk wiped on every worker and coordinator | 35 million | 35 s, beyond 11 s of being down | 15 s | 73 s | Their own timeout |
| One store node's disk at 20 operations a second, for 45 s | 38 million | 1.3 s in 90 | 3 s | 47 s | 14.5 s |
| One store node destroyed | 40 million | 2.0 s in 120 | 3 s | 27 s | 15.8 s |

Under a per-minute limit, a worker's restart made analysts wait up to 50 s at 26a98fa, and 4.6 s later. With one of 4 workers killed every 10 s, 26a98fa took 1.33 times the quota's limit, and later runs 1.24 to 1.28.

# Runs of earlier releases that were not repeated

Each is true of the commit that it names. The call path, the store's requests and the sharing of cores have changed since most of them.

## Other shapes

One run each on that machine. The first two and `shapes` ran alone at 6673f43, and the rest several at a time, at 47bdcb6 or shortly before. `job` has `--repeats 0 --worker-memory 1g` here.

| `./lanternfish bench ...` | Result |
|---|---|
| `job --workers 3 --rows 600000 --text-bytes 4000 --behavior median=3s` | 97.2% steady |
| `job --rows 800000 --text-bytes 4000 --behavior median=10s` | 98.0% steady |
| `job --quota 1500 --rows 90000 --text-bytes 20000 --behavior median=10s` | 96.7% steady |
| `job --rows 5200000 --behavior median=10s` | 396.8 s, of which the quota needs 347. At b395cee, beside the embeddings below |
| `job --workers 3 --rows 80000 --max-in-flight 512` | 1,500 requests a second, and never more than 512 open |
| `analysts --workers 6 --worker-memory 1g --quota 2000 --rows 230000 --analysts 100 --idle 5 --slow-owner 45`: one owner runs 50 ms in every 500 | 82.5% of the quota for 10 s, and then 98.4%. The analysts' p99 went from 1.86 s to 6.20, and then 2.19. Shortly after 49a034c3, on 8 shared cores |
| `job --workers 3 --rows 250000 --placement ALL_OPEN --answer-tokens 50 --tokens-per-minute 20000000`, a third of them summaries | 87% of the limit in real tokens from start to commit; 97% with `--token-counting usage` |
| `shapes`: `ai_agg` of 40,000 tickets at 3 s | 30.1 s |
| `shapes`: two models in a `CASE`, the slow one's rows together | 34.5 s, of which the quotas need 32 |

`shapes` also times `WHERE ai_filter(...)` with the slack of 80 workers. These are medians and ranges of seven runs. Without an order, the calls needed are the limit over the pass rate.

| Passing | Query | Seconds | Calls over those needed |
|---|---|---|---|
| 20% | `LIMIT 10` | 1.0 (0.8 to 3.0) | 1.46 (1.06 to 1.74) |
| 20% | `ORDER BY id LIMIT 100` | 2.0 (1.7 to 2.6) | 1.13 (1.10 to 1.22) |
| 1% | `LIMIT 100` | 4.2 (4.0 to 4.9) | 1.03 (0.85 to 1.18) |
| 1% | `ORDER BY id DESC LIMIT 20` | 4.4 (3.6 to 5.5) | 1.09 (1.07 to 1.10) |

`LANTERNFISH_ANSWER_DISK=1g ./lanternfish bench embeddings --rows 5000000 --repeats 0 --quota 200 --behavior tail_share=0` stores 31 GB of vectors through 8 workers of 2 GB,
with 8 GB of disk in all. At b395cee the first run took 111 s. A second took 39 s, and one after a clean stop and a wipe of every worker 44 s. Neither bought a vector.

`./lanternfish bench calls` prints the cluster's CPU for a call, a stored answer and an embedding of 1,536 numbers, from scan to table. It runs each statement three times on 3 workers with no binding
quota, and reports the last. `--nodes-of CHECKOUT` measures another release. These are single runs on 32 idle cores.

| CPU, in microseconds a row | At 1641d316 | At ab2ea7d3 |
|---|---|---|
| A call | 27.9 | 39.0 |
| A stored answer | 6.3 | 8.0 |
| An embedding | 179 | 208 |

`./lanternfish bench answers --minio PROGRAM --millions 10,40` wipes the one owner of so many stored answers, on a store 30 ms away. The worker has 1 GB and a new JVM.
This is one run on eight cores of an overloaded machine. No answer was bought again.

| Stored answers | Objects | First stored text, s | 3,000 of them, s | New texts/s |
|---|---|---|---|---|
| 3,000 | 2 | 0.9 | 1.9 | 31,100 |
| 10 million | 9 | 1.5 | 7.6 | 33,500 |
| 40 million | 14 | 1.5 | 6.5 | 28,600 |

Per-minute limits, a gateway with a lower real limit, and a faulty store are measured in [the quota's section](#the-quota).

## The whole table

One run classified 500 million tickets of the same made-up text, 30% of them repeats, with `agreement => 0.98` and checked packs of 16, beside 300 analysts. It ran at about b395cee, with the
sample's limit of eight workers added. 80 workers of 2 GB shared ten virtual machines of 8 cores, and had run part of this job before. Four MinIO nodes, on 20 cores in all, shared their machines with
the three coordinators and the clients. Network and processors vary there. Seven minutes in, the leader, which ran the job, and a worker that owned shards were killed, and stayed down.

```text
lanternfish tickets --rows 500000000 --months 50 --seed 7 --out s3://lake/t1 --parts 16 --part N
./lanternfish bench table --rows 500000000 --months 50 --seed 7 --files s3://lake/t1 --agreement 0.98 --pack-rows 16 \
  --connect jdbc:postgresql://HOSTS/lanternfish --gateway http://GATEWAY:8900/v1 --parts 80      # then again with each --part
```

| | |
|---|---|
| From submit to commit | 19 min 40 s, or 1.53 billion rows an hour. **Extrapolated** to 2 billion rows: 79 minutes |
| Of that | About 225 s to read the sample, and 100 s after a second change of coordinator near the end, which was not planned |
| Labels that agree | 99.06%, with every row compared, and none missing or repeated. The audit found 197 errors in 20,000 |
| Requests | 9.4 million, or 0.019 a row. They asked about 146 million rows, of which 351,158 twice, the packs' checks included |
| Quota | 81% used during the main pass. At most 14,850 in a second, and none refused |
| The two failures | Three seconds at 8% to 26% of the quota |
| Analysts, alone | p50 1.38 s, p99 3.03 s |
| Analysts, beside the job | 16,153 queries: p50 1.63 s, p99 7.6 s, worst 47 s. 104 reconnected |

On one machine of 32 cores, `./lanternfish bench job --rows 40000000 --agreement 0.98 --pack-rows 16 --submit --quota 60000` took 104 s and 1,282 s of CPU, which is 1.38 billion rows an hour.
At ab2ea7d3 it took 109 s and 1,501 s. Those are single runs on a contended host. Each worker's one thread for calls bounds this job, which used 19% of the quota.

## From lake to lake

`./lanternfish bench lake` runs the job in turn on our tables and in an Iceberg catalog, whose server is Iceberg's own and whose files are local. In the catalog it took 101.1% of the time:
26.4 and 26.1 s, against 26.2 and 25.7 s. That was on 8 overloaded cores, with `--rows 400000 --months 3 --workers 3 --quota 4000 --behavior tail_share=0`.

## Plain SQL while calls wait

`./lanternfish bench waiting` stalls the gateway with 67,300 requests open, and times three queries on the reference job's
cluster and table. Four such rounds alternate with five idle ones. `--calls 0` opens none, and so shows the method's own error.
Each figure is one run's change in median time, at fdd25ce on AMD EPYC machines.

| | One row by id, 10 to 17 ms | `GROUP BY`, 26 to 31 ms | Text search, 150 to 180 ms |
|---|---|---|---|
| 32 cores, otherwise idle | +1%, +4%, +1% | -3%, -1%, -7% | +2%, +3%, +8% |
| The same with `--calls 0`, in turn with those | -7%, -3%, -3% | -5%, -7%, -10% | 0%, -1%, 0% |
| All nine nodes on 6 cores of a busy machine | -1%, +8%, 0% | +3%, +11%, +14% | +20%, +27%, +31% |

## Fair shares

`./lanternfish bench shares` times analysts, a job and another user's aggregate beside one user's 300 scans, and then measures three groups' shares from outside.
These are single runs on a busy machine, with three one-core workers given by `--connect`, and
`--rows 3000000 --text-bytes 150 --quota 1500 --analysts 60 --seconds 25 --behavior tail_share=0`. They include the moment at which all 300 scans arrive.

| | Now | At ab2ea7d3 |
|---|---|---|
| A sum of 3 million rows, 0.2 s when idle: median; worst | 0.26 s; 2.8 s | Unanswered after 25 s |
| `LIMIT 100` with calls: median; worst | 1.2 s; 4.6 s | 1.3 s; 3.8 s |
| The quota used; by the job | 92%; 76% | 90%; 72% |
| Scans finished by groups of weight 1, 3 and 6; the most off in any 10 s | 11%, 31% and 59%; 3.6 points | |

On the benchmark's own local cluster, those groups got 10%, 30% and 60% of the requests, within 0.3 points in any 10 s.
Its workers share the machine's cores, which each takes for its own, so their scans were up to 10.5 points off.

`./lanternfish bench analysts --workers 24 --quota 15000 --rows 3500000 --analysts 1000 --slow-owner 60` lets one owner run 50 ms in every 500, beside the job. This is one run on 32 idle cores, at 1d89d4c3.

| | Quota used | Analysts' p99 |
|---|---|---|
| Before | 98.9% | 1.82 s |
| Its first 10 s | 96.1% | 6.68 s |
| The other 50 s | 98.8% | 1.79 s |

## Faults on fifteen machines

One run of the job with a join, as recorded in commit 13250f0a, on 52 million tickets of 200 bytes, at 15,000 requests/s beside 100 analysts. It had 15 virtual machines (AMD EPYC, about 2 ms apart): 8 workers of 2 GB,
2 coordinators and 4 MinIO nodes on 2 cores each, and one for the fake model and the clients. Killed nodes were started again after 10 s, and three workers had been killed before the faults below.

```text
lanternfish tickets --rows 52000000 --months 1 --seed 7 --text-bytes 200 --out s3://lake/tickets
./lanternfish bench job --submit --join --rows 52000000 --seed 7 --text-bytes 200 --files s3://lake/tickets \
  --connect jdbc:postgresql://HOSTS/lanternfish --gateway http://GATEWAY:8900/v1
```

"Lost" is seconds of the whole quota that brought no new input. A calm minute loses 0.8, which is included.

| Fault | Rows done | Lost | Target | Analysts' worst wait |
|---|---|---|---|---|
| The job's coordinator killed | 30 million | 1.9 s in 60 | 3 s | 7.9 s |
| A worker killed every 30 s, eight times | 31 to 35 million | 1.4 to 2.3 s each: 94.9% of the quota used, 94.2% for new inputs | 95% | 7.0 s |
| Power cut and disk wiped on every worker and coordinator | 35 million | 35 s, beyond 11 s of being down | 15 s | Their own timeout |
| One store node's disk at 20 operations a second, for 45 s | 38 million | 1.3 s in 90 | 3 s | 14.5 s |
| One store node destroyed | 40 million | 2.0 s in 120 | 3 s | 15.8 s |

The job committed after 43 min 32 s, with every row checked. All requests of that time need 41 min 58 s of the quota, and 0.2% of them repeated an input. The busiest second had 14,985, and none was refused.

A second job there had a limit of 900,000 requests a minute as well. A worker's restart lost 3.7 s in 84, and the analysts' worst wait was 4.6 s, against a target of 5 s.
A coordinator was then cut off from the other nodes and the store for 30 s. That lost 4.2 s, and the statements running there failed with 57P03 within 7 s.

On one busy machine, 90,000 rows at 1,000 requests/s on 4 workers, with one killed every 10 s in turn, took 1.24, 1.25 and 1.28 times the quota's limit. The target is 1.25.

## Large clusters

One run each, at 7776a73, on virtual machines (AMD EPYC) whose network takes some of their cores. Workers have 2 GB and see one core. The gateway and one MinIO have a machine of 4 cores each, and there are two coordinators.
The job runs at 15,000 requests/s on a table of 20 million tickets. 300 analysts each ask every 20 s: `LIMIT 100`, or one time in five `WHERE ai_filter(...) LIMIT 10`. Every row was checked, and no second was over the quota.

```text
./lanternfish bench analysts --rows 20000000 --months 4 --short-history --seed 7 --files s3://lake/t --predicates 0.2 \
  --per-second --waits waits.csv [--large 300] --connect jdbc:postgresql://HOSTS/lanternfish --gateway http://GATEWAY:8900/v1
```

| 80 workers on a machine each; a job of 5 million rows | Quota used | Analysts' p50, p99 |
|---|---|---|
| Calm | 98.2% | 1.2 s, 1.9 s |
| Growing from 20 to 80 at once | 7.9 s lost, over 35 s | 1.7 s, 9.5 s in that time |
| All 80 restarted, one every 3 s | 88% | 1.4 s, 5.1 s; worst 6.9 s |
| The analysts also start 300 queries of every ticket at once | 60% | 29 s, 42 s: most wait until those are cancelled |

| Workers on 24 machines of 4 cores | 20 | 400 | 800 |
|---|---|---|---|
| A job of 1.67 million rows (`--months 12`) | 90.1 s | 91.1 s | |
| Analysts' p50, p99 beside it | 1.2 s, 1.8 s | 1.2 s, 1.8 s | |
| A new cluster's first `GROUP BY`, of 20 million rows in 400 partitions to 1,000 groups; its second | | 2.1 s; 1.3 s | 2.8 s; 2.2 s |

## Two billion tickets on 80 workers

One run, at commit 666e1d2, which is before the present call path and durable pieces, on 89 virtual machines about 1 ms apart: 80 workers of 2 GB on 2 cores each, 3 coordinators and
4 MinIO nodes on 4 cores each, the fake model, and the clients. One thing was scaled down: the 49 older months carry only a
few words a ticket. 300 analysts each asked `LIMIT 100` every 20 s on average. Twelve minutes in, the leader, which also ran
the job, and a worker that owned shards were killed together, and stayed down.

```text
lanternfish tickets --rows 2000000000 --months 50 --short-history --seed 7 --out s3://lake/t1 --parts 80 --part N
./lanternfish bench analysts --rows 2000000000 --months 50 --short-history --seed 7 --files s3://lake/t1 --idle 60 \
  --connect jdbc:postgresql://HOSTS/lanternfish --gateway http://GATEWAY:8900/v1
```

| | |
|---|---|
| Loading the table | 55 s |
| The job, from submit to commit | 40 million rows in 34 min 57 s; all requests of that time need 34 min 27 s of the quota |
| Its requests | 28,010,568 for 28,002,287 distinct inputs |
| Steady quota use; busiest second | 98.8%; 14,985 |
| The failures | Four seconds at 7% to 36% of the quota, then five at 89% to 95% |
| Analysts, alone | p50 1.27 s, p99 1.93 s |
| Analysts, beside the job and through the failures | 29,561 queries: p50 1.27 s, p99 1.91 s, worst 2.95 s, 1.4% extra calls. 100 reconnected |
| Peak memory of a worker | 1,162 MB, the next job included |
| A surviving coordinator | 0.25 of a core on average, and about 600 open files and sockets |
| `EXPLAIN` of an analyst's query | 54 ms |
| Counting the open tickets among all 2 billion | 16 to 20 s, with MinIO about 75% busy and the workers about 6% |

### Ten times the quota

A second job on that cluster asked the first one's question again and a new one of each row. After 15 s, `ALTER GATEWAY` raised
the quota to 150,000/s, which moves over half of the 31 million stored answers to new owners.

| | |
|---|---|
| Rate | 133,000/s within 2 s, and 139,800/s on average: 93% of the quota. The busiest second had 148,352 |
| Time | 3 min 40 s for 40 million rows, each checked by a join with the tickets and the first job's table |
| Requests | 28,042,693 for 28,001,287 new inputs. The rest were hedges, and no stored answer was bought again |

## The quota

### On real processes

Each row is one run, at 26a98fa or before, of `./lanternfish bench job --workers 4 --worker-memory 1g` with the options shown, judged at the
gateway, with every row checked. Two runs at a time shared four cores of an AMD EPYC. Use is the mean without the first 2
and last 6 seconds.

| options | seconds | used | most in any window |
|---|---|---|---|
| `--rows 330000 --tokens-per-minute 16000000` | 198 | 99.7% | 15,969,065 |
| `--rows 22000 --tokens-per-minute 1000000` | 224 | 99.6% | 998,865 |
| `--rows 300000 --requests-per-minute 66000` | 199 | 99.0% | 65,807 |

With `--rows 560000 --quota 4000 --real-limit 2000`, the gateway admits only half the quota for a minute:

| refusals use up the limit | refused in the first 10 s | in the next 50 s | back at 95% of the quota |
|---|---|---|---|
| no | 597 | 97.3% of the limit used, 0.08% refused | 21 s after the limit lifts |
| yes (`--behavior refused_count=true`) | 795 | 95.5% used (88% at first), 0.15% refused | 14 s |

Faults and distance, one run each as recorded in commit 649677d7, on one overloaded 32-core machine. A job ran beside ten analysts who asked `LIMIT 100`, with 2 coordinators and no slow tail.
Calm, an analyst waits at most about 1.4 s.

| case | quota | result | analysts' worst wait |
|---|---|---|---|
| The whole store, one MinIO, is frozen for 45 s; 4 workers | 2,000/s | 98% or more used throughout | New connections wait for the store |
| The gateway is 80 ms away, with `min_round_trip = '80ms'` | 2,000/s | 98% used. [The reference job](../docs/internals/benchmarks.md#the-reference-job) has the default | 1.7 s |

### In simulated time

These come from the real control plane, and do not depend on hardware. The gateway is 1 to 2 ms away.
`mvn -pl distribution/cluster -am test` prints them.

| case | result |
|---|---|
| 15,000 requests/s on 8 or 80 workers | 99.2% used |
| 50 requests/s on 80 workers | 97.3% used |
| 30,000, 1 million and 60 million tokens a minute on 80 workers | 99.5%, 99.5% and 97.7% used |
| A token limit counted by usage, answers in 3 s, estimates of 0.8, 1.1 and 2.1 times the count | 98.5%, 98.9% and 94.1% used |
| A gateway 80 ms away; with `min_round_trip = '75ms'` | 92.2%; 98.9% used |
| The store stalls for 45 s | 0.2 s of the quota lost |
| From 20 workers to 80 | 0.5 s lost |
| A worker restarts under a per-minute limit | No owner is without permits for over 2.3 s |
| Only one of 8 owners has requests | 77% used |
| One of 8 workers killed every 30 s | 96.9% used |
| The real limit falls to 7,500 of 15,000 | About 2,600 refused in the first 10 s; then 97.5% of the limit used and 0.08% refused. Back at the quota 21 s after the limit lifts |
| The same, where refusals use up the limit too | 96.6% used and 0.02% refused |
| The same at 50 of 100 | 96.6% used and 0.16% refused |
| The same at 250 of 501, with two stalls a second of up to 60 ms; of up to 300 ms | 95.7% and 87.4% used. Of 1,500 requests, under 1 is refused on average, and 10 and 15 at worst in 1,000 seeds |
| 2% of requests refused at random | 93.6% used |
| All 30 owners at 15,000 requests/s freeze before a write, and wake at once | 97.6% used meanwhile, and 14,876 in the second in which they wake |

| control traffic, a second | messages | bytes | written to the store |
|---|---|---|---|
| 8 workers holding 1 statement, or 1,000 | 151 | 56 kB | 5 kB |
| 80 workers, 15,000 requests/s | 656 | 301 kB | 22 kB |
| 800 workers, 150,000 requests/s | 6,350 | 2.8 MB | 196 kB |

The 80 and 800 workers hold no statement. A worker that does adds 8 small messages a second for each coordinator whose
statements it holds.

## Changing keys under a job

On a job that filled a quota of 1,000 requests/s, changing the key, the certificate and the secret failed no row and cost 1.4 s of
quota. All of that came from the key, which was revoked before its file was replaced. That is one run, with two workers and MinIO
on a busy 32-core machine, as recorded in commit f0e0ba27. `RotationTest` makes the same changes.

## The nightly pipeline

`./lanternfish bench pipeline --rows N`, at commit bb6da71d: 4 workers of 1 GB on an otherwise idle 32-core AMD EPYC machine,
and the fake model at 15,000 requests/s with no slow tail. Medians of three runs, in seconds, through JDBC, each with a check of its result.

| statement | 400,000 rows | 40 million |
|---|--:|--:|
| Create a materialized view: a scan, a join to 1,000 rows, and `ai_summarize` of 20,000 distinct texts | 4.7 | 22.3 |
| Refresh it after adding 0.1% more rows | 0.19 | 0.37 |
| The same, with 20 new texts | 0.76 | 1.01 |
| The same, with no change | 0.09 | 0.09 |
| Read `system.provenance`; `system.query_history` | 0.29; 0.18 | 0.24; 0.15 |
| Count a `REPEATABLE` sample of 1,000 rows | 0.12 | 0.33 |
| Call a function on it; again with `model_cache = 'only'` | 1.2; 0.13 | 1.9; 0.82 |
| `DELETE ... RETURNING` of 0.1%, scattered | 0.58 | 0.75 |
| Undo that with `FOR SYSTEM_TIME AS OF` | 0.13 | 0.34 |
| `VACUUM ... RETAIN '0 hours'` | 0.30 | 1.5 |
| `CREATE TABLE ... LIKE` | 0.02 | 0.02 |
| `MERGE ... BY SOURCE` between two tables that differ in 0.1% | 0.62 | 12.8 |
| A recursive join, 400 and 40,000 deep | 0.24 | 11.8 |
| `COPY ... TO` one Parquet file | 0.19 | 9.8 |
| `COPY` a tenth of the rows from CSV, with 1% rejected | 0.19 | 2.3 |

A refresh costs about a third of a second and one model round trip, however cheap the first run was. So at 40 million rows it is 1.7% of the
run above, or 4.5% with new texts. With 3 million distinct texts (`--texts 3000000 --only-refresh`; one run, on a busy machine) the first run took 246 s,
and the refresh 0.40 s, or 1.74 s with 3,000 new texts: 0.7%.

`./lanternfish bench refresh` changes 1,000 scattered rows of 40 million, and counts the bytes that each refresh leaves in the store. At the end it compares both views with their queries.
These are from one run with 2 workers, on 8 cores of a busy machine.

| | A view of rows | A view of 10 million conversations |
|---|---|---|
| Create it | 567 MB, 75 s | 121 MB, 25 s |
| Refresh after inserts | 45 kB, 1.2 s | 127 kB, 3.1 s |
| After edits | 307 kB, 2.8 s | 145 kB, 10 s |
| After deletions | 329 kB, 1.8 s | 121 kB, 8.2 s |
| After edits and an `OPTIMIZE` of the table | 341 kB, 18 s | 162 kB, 8.5 s |

## Targets that these runs missed

- **CPU.** The reference job should take 100 s, and takes about 240. Much of that is nine
  new JVMs each compiling the same code, which `job --warm` leaves out. A call, a stored answer and an embedding should each take 2.5 to 3 times less than at ab2ea7d3, and take 1.2 to 1.4 times less.
- **[The whole table](#the-whole-table)** should be classified at 2 billion rows an hour, with the analysts' p99 at 3 s. It reached 1.53 billion and 7.6 s. Reading the sample takes a fifth of the time, and their longest waits fall in it.
- **A refresh** after adding 0.1% should take under 1% of the first run. It does when that run takes over about three minutes; see [above](#the-nightly-pipeline).
- **`ai_agg` of 40,000 tickets** should take 20 s. It waits for the slowest of 1,738 calls, and stragglers are hedged only after 9 s. In a simulation, 20 s takes 8% more calls.
- **[Faults](#faults-on-fifteen-machines).** Kills every 30 s leave just under 95%.
  While a store node is slow or has just died, the job goes on, but a new statement can wait about 15 s for the catalog.
- **Plain SQL while calls wait** should be within 10% of idle. It is on 32 cores, but on 6 a text search is 20% to 31% slower.
  Each garbage collection that the scan brings on has to copy the waiting calls.
- **Growing from 20 workers to 80** should lose 3 s, and a **rolling restart** should keep analysts' p99 within 1 s of calm. They [take](#large-clusters) 7.9 s, and 3.2 s more. On one core, a new
  process is slow for its first seconds as an owner, and nearly every query has a row there.
- **A small query beside 300 large ones** should have a p99 of 5 s. On 80 workers of one core, [most wait](#large-clusters) until the large ones end.
- **A wiped owner** of 40 million answers should cost 3 s, and costs 6.5.
- **1,000 analysts beside 300 scans** should have a p99 of 3 s. One run of `bench shares --workers 24 --coordinators 2 --quota 15000 --rows 20000000 --text-bytes 150 --analysts 1000 --scans 300 --parts SCANS`
  on 32 cores, before scans had a lower priority, gave 5.4 s, with 81% of the quota used. Another user's sum of 0.12 s took up to 2.5 s.
- **[A working night](../docs/internals/benchmarks.md#a-working-night)** should use 93% of the quota, with the analysts' p99 at 3 s. No run has, on one machine or [on many](night-on-many-machines.md).
  Large statements yield the store, but on one that cannot keep up with the rest, every statement and login waits.
- **One thread** handles all of a worker's calls: about 31,000 a second, in one run on a busy machine. For more, add workers.
- **A coordinator's core** should run 165 small queries with calls a second, and runs 58.
- **Fair shares.** For its first 250 calls, a large statement ranks as a small one: when 50 users start large queries together at 1,000 requests/s, a small query shares evenly with them for about 12 s.
  Soon after all workers have stalled together, one that stalls alone can take over 20 s to be left out.
- **Twice as good as the best peer.** The quota does not allow it: tuned Spark is itself within 18% of the physical limit.

## 20 million tickets, query by query

On eight cores of a fresh worker, in one run of [`bench sql`](../docs/internals/sql-benchmarks.md) at 37d0fe9f. The scans took 1.23 times DuckDB's time. At ab418f1, TPC-H at scale 10 took 1.61 to 1.80 times its time, and at 771d52c7 scale 4 took 2.14 to 2.20.

| Query | What it does | Lanternfish, ms | DuckDB, ms |
|---|---|---|---|
| filter | counts the open refund tickets | 98 | 72 |
| group | counts by status and category | 81 | 60 |
| months | counts by month | 135 | 110 |
| customers | finds the ten customers with most tickets | 441 | 214 |
| search | `body LIKE '%refund%'` | 1,286 | 1,572 |
| search-found | a pattern that some texts hold | 1,469 | 1,481 |
| search-varied | `LIKE` on texts of made-up words, a fifth as many | 461 | 450 |
| month-text | averages the length of last month's text | 218 | 162 |
| lookup (small) | fetches one ticket by id | 20 | 14 |
| month (small) | counts last month by status | 35 | 22 |

## TPC-H at scale 10, query by query

`bench sql --tickets 0 --warmups 1 --runs 1` on eight cores, at ab418f1.

| Query | Lanternfish, ms | DuckDB, ms | Query | Lanternfish, ms | DuckDB, ms |
|---|---|---|---|---|---|
| 1 | 1,439 | 611 | 12 | 530 | 382 |
| 2 | 467 | 198 | 13 | 927 | 847 |
| 3 | 780 | 659 | 14 | 546 | 407 |
| 4 | 712 | 321 | 15 | 550 | 391 |
| 5 | 862 | 598 | 16 | 370 | 197 |
| 6 | 449 | 275 | 17 | 753 | 561 |
| 7 | 938 | 574 | 18 | 2,583 | 770 |
| 8 | 976 | 737 | 19 | 532 | 537 |
| 9 | 2,314 | 1,711 | 20 | 1,064 | 478 |
| 10 | 1,380 | 862 | 21 | 3,174 | 1,607 |
| 11 | 203 | 123 | 22 | 350 | 224 |

## Everyday SQL, query by query

At c93abd50, by [this method](#everyday-sql).

| Query | What it does | Lanternfish, ms | Other, ms | Ratio |
|---|---|---|---|---|
| regex-match | `~*` with three words | 602 | PostgreSQL 1,124 | 0.5 to 0.6 |
| regex-replace | replaces e-mail addresses | 1,485 | PostgreSQL 1,443 | 1.0 |
| regex-group | extracts an order number | 759 | PostgreSQL 830 | 0.9 to 1.0 |
| regex-split | splits a tenth of the texts into words | 694 | PostgreSQL 879 | 0.7 to 0.8 |
| jsonb-field | two `->>` | 269 | PostgreSQL 506 | 0.5 to 0.7 |
| jsonb-contains | `@>` | 191 | PostgreSQL 163 | 1.2 |
| jsonb-exists | `?\|` and `#>>` | 193 | PostgreSQL 178 | 1.1 |
| jsonb-elements | counts an array's elements | 291 | PostgreSQL 402 | 0.7 to 0.8 |
| row-number | each customer's latest ticket | 145 | DuckDB 76 | 1.6 to 1.9 |
| lag | gaps for each customer | 134 | DuckDB 71 | 1.5 to 1.9 |
| running-sum | over all rows | 253 | DuckDB 108 | 2.4 to 2.6 |
| share | of the category's total | 67 | DuckDB 21 | 2.8 to 3.2 |
| share-of-all | of the whole total | 54 | DuckDB 24 | 2.2 to 3.1 |
| moving-max | over 1,000 rows | 297 | DuckDB 192 | 1.6 |
| moving-avg | over 100 rows, by category | 237 | DuckDB 95 | 2.4 to 2.5 |
| trailing-week | an average over 7 days | 365 | DuckDB 484 | 0.8 |
| median | of all rows | 107 | DuckDB 27 | 1.7 to 4.0 |
| percentiles | three, by category | 93 | DuckDB 62 | 1.5 to 1.6 |
| distinct | counts customers | 54 | DuckDB 26 | 2.1 |
| distincts | three distinct counts, by category | 175 | DuckDB 86 | 2.0 to 2.3 |
| float-sums | `sum`, `avg` and `stddev` | 44 | DuckDB 16 | 2.8 to 3.2 |
| read-csv | one file | 1,670 | DuckDB 938 | 1.8 to 2.5 |
| read-json | one file | 1,683 | DuckDB 397 | 4.0 to 4.2 |
| executemany | 20,000 inserts by psycopg | 2,022 | PostgreSQL 269 | 7.3 to 7.5 |
| to_sql | the same by pandas | 2,476 | PostgreSQL 412 | 6.0 to 6.4 |

The targets are 1.5 times PostgreSQL for patterns and jsonb, 3 times DuckDB, and 5 times PostgreSQL for inserts. `read_json` and the inserts miss
theirs. Four queries of about 60 ms passed 3 in one of the two runs.

## The storage layer

`./lanternfish bench storage` at commit ab418f1, on a directory store and an idle 32-core AMD EPYC machine. The figures
are the medians of two runs of five rounds. All but the concurrent inserts use one thread.

| work | time |
|---|---|
| 256 one-row inserts, one at a time | 3.2 and 3.6 s |
| the same, 32 at a time | 1.9 and 3.2 s |
| planning a scan of 10,000 files from their manifests, as a snapshot's first scan does | 52 and 57 ms |
| writing 500,000 tickets by month | 1.2 s |
| scanning all their columns | 0.29 and 0.30 s |
| parsing them as CSV (273 MB) | 1.2 and 1.8 s |
| parsing them in COPY's text format | 1.8 s, in one run |

[The SQL benchmarks](../docs/internals/sql-benchmarks.md) have scans, look-ups and changes of a few rows.

## A fed table

`./lanternfish bench feed --minio PROGRAM`, with `--parts COMMITS`, `PLANNING` or `JOB`. Each figure is one run. The table is from 32 idle cores, and the rest from 8 that other work had overloaded.
50 writers make 20,000 inserts into one table through one coordinator, with MinIO 30 ms away, beside scattered updates.

| | result | the same rows, loaded at once |
|---|---|---|
| commits a second | 73.1 | |
| p99 of an insert; of one into another table | 1.15 s; 0.86 s, and 1.44 s at worst | |
| afterwards, a killed coordinator's start | 6.8 s | 5.5 s |
| the first count; later ones | 1.1 s; 0.24 s | 1.3 s; 0.25 s |
| a commit | 0.50 s | 0.49 s |
| the second collection | 4.0 s | 1.6 s |

Those figures and the rest of this section's are of 0.4.0. With `--commits 2000`, 0.5.0 (5350c278) makes 45 to 46 commits a second in three runs, where 0.4.0 makes 52 to 56. The target is 50.

A job of 60,000 tickets at 1,500 requests a second took 34 s alone, and 39 s while its table took 26 commits a second.

At 100,000 files of 20 columns, on a directory store, a whole query takes the coordinator 59 ms of CPU for a look-up, 33 ms for `LIMIT 1`, and 40 ms for that with a filter.

## Commits on a distant store

With 50 writers 100 ms away, release 0.5.0 made 9.7, 11.3 and 11.7 commits a second, at a p99 of 14.9, 7.9 and 5.7 s. It ran in turn with [0.6.0](../docs/internals/storage-benchmarks.md#commits-on-a-distant-store), with the benchmark's two source files copied in.

## Growth of random queries

`./lanternfish test -Dtest=GrowthBench -Ddialect.seed=2` times 300 random queries on tables of up to 3,600 and 36,000 rows, and prints those whose
time grows over 20 times, or passes 5 s, where PostgreSQL's grows less. PostgreSQL's grew less for 239, and ours more for 3 of those.
Each of the three has a subquery that is correlated with no equality, which runs here for all outer values at once.

## Checked packing

One worker's 100,000 labels in packs of 16, as simulated by `PackCheckTest` over 100 seeds:

| the model | pack halved | wrong answers used before that | single requests |
|---|---|---|---|
| is exact | never | 0 | 401 |
| draws 5% of all answers afresh | in 2 seeds | 0 | 1,262 |
| changes 10% of packed answers | always | under 1 | 93 |
| changes 2% | always | 49 | 417 |
| changes 10% from row 50,000 on | always | 559 | 397 |

## The proxy on single files

By [this method](../docs/internals/benchmarks.md#with-a-proxy), in an earlier release with five rounds of training. banking8 is BANKING77 with its labels put in 8 groups.

| File | Rows, labels | Calls over rows: mean (range) | Least agreement | Promise broken |
|---|---|---|---|---|
| banking8 | 13,071, 8 | 30.6% (30.4 to 30.8) | 99.11% | 0 of 20 |
| banking77 | 13,071, 77 | 46.3% (41.3 to 59.2) | 98.13% | 0 of 20 |
| multidogo | 26,728, 50 | 48.7% (41.6 to 56.3) | 97.70% | 1 of 20 |

## A few rows of a large table

These use `bench sql --scale 0 --tickets 5000000 --look-up-seconds 100`, with both nodes on two cores of a busy machine, and random ids.

| Work | Measured |
|---|---|
| `UPDATE` of 20 rows by id, in psql | 0.64 s, the median of eight from a fresh start; 0.56 to 1.04 s |
| `DELETE` of 20 | 0.52 s; 0.42 to 0.60 s |
| A join to three ids | About 0.1 s. It reads the same row groups as `id IN (...)` |
| `SELECT *` by id, in pgbench | 230 a second from 64 connections, after 100 s of warming up. From 300, 130 a second after 80 s, and still rising. The target of 1,000 is missed |

## Backups

Sample tickets in one table, partitioned by month, between prefixes of one MinIO on the same machine, at commit a296b08.
Each figure is one run of the command, start of the JVM included, on a 32-core machine that other work had overloaded
(a load of 100 to 120). The first column is mostly that start. The second row leaves out reading the copies that a backup keeps, which that
commit did not do. It adds about the work of `verify`.

| | 1 million rows, 53 MB | 10 million rows, 532 MB |
|---|---|---|
| first backup | 8.3 s | 10.1 s |
| backup after 1,000 more rows (8 files, 0.1 MB) | 7.1 s | 6.2 s |
| verify | 6.5 s | 7.3 s |
| restore | 7.8 s | 10.3 s |

## Everyday SQL

`lanternfish bench everyday` runs each query in turn here and on PostgreSQL 16 or DuckDB, on the same cores, and stops if an answer differs.
The figures are for a million tickets on four cores of a **busy** AMD EPYC machine, at commit c93abd50. The ratios are of medians of five, in two runs. PostgreSQL had 2 GB of buffers, 256 MB of `work_mem`, and neither JIT nor fsync.

```text
taskset -c 0-3 ./lanternfish bench everyday --rows 1000000 --warmups 3 --runs 5 \
    --postgres 'postgresql://127.0.0.1:5432/scratch?user=me' --python ~/.cache/lanternfish/tools/bin/python
```

| Queries | Beside | Times as long | Target |
|---|---|---|---|
| Four with regular expressions | PostgreSQL | 0.5 to 1.0 | 1.5 |
| Four on `jsonb` | PostgreSQL | 0.5 to 1.2 | 1.5 |
| Eight with windows | DuckDB | 0.8 to 3.2 | 3 |
| Five with percentiles, distinct counts or float sums | DuckDB | 1.5 to 4.0 | 3 |
| `read_csv` | DuckDB | 1.8 to 2.5 | 3 |
| `read_json` | DuckDB | 4.0 to 4.2 | 3 |
| 20,000 inserts from psycopg or pandas | PostgreSQL | 6.0 to 7.5 | 5 |

## Matching by meaning

The nearest of each row by `<=>`, for random vectors of 1,536 numbers. Lanternfish had two workers and read its tables;
DuckDB 1.5.6 had them in memory as `FLOAT[1536]`. Each had the same number of cores, four, on a busy 32-core machine.
These are single runs, Lanternfish's after a first one, as recorded in commit 749d0a16.

| Rows | Lanternfish, `DISTINCT ON` | Lanternfish, `LATERAL` | DuckDB, `arg_min` |
|---|--:|--:|--:|
| 2,000 by 2,000 | 0.61 s | 0.64 s | 4.3 s (8.6 s of CPU) |
| 100,000 by 500 | 5.2 s | 5.5 s | 59 s (115 s of CPU) |

## Clients

```text
./lanternfish bench clients --rows 500000 --runs 3 --warmups 1 --postgres 'jdbc:postgresql://127.0.0.1:5432/scratch?user=me'
```

500,000 tickets (273 MB as CSV) through pgjdbc without TLS, on three workers, beside PostgreSQL 16 with its default
settings. The client and each server share four cores of a busy AMD EPYC machine. Commit 432bb97, medians of three such
runs. PostgreSQL uses one core for each task.

| task | Lanternfish | PostgreSQL |
|---|---|---|
| `COPY` in, committed | 0.98 s | 1.4 s |
| `COPY` out | 0.55 s | 0.62 s |
| fetch three narrow columns, 10,000 rows at a time | 0.13 s | 0.19 s |
| fetch all columns, likewise | 0.48 s | 0.47 s |
| `SELECT 1` | 1.3 ms | 0.07 ms |
| one-row `INSERT`, committed | 13 ms | 0.24 ms |
| a batch of 1,000 `INSERT`s in one transaction | 0.47 s | 0.007 s |

A wide fetch depends on how warm the JVMs are. As a cluster's first reads (`--only 'all columns'`) it takes 1.14 times
PostgreSQL's time, and after five warm-ups (`--warmups 5 --runs 5`) 0.97 times. A fetch size under 1,000 is slower, since
such a cursor reads little ahead.

## Reading PostgreSQL

```text
taskset -c 0-3 ./lanternfish bench postgres --runs 3
```

It starts PostgreSQL 16 from the tests' tools, and loads 2 million tickets from it into two workers. All share four cores of a busy AMD EPYC machine. Commit 60dd0bc4, medians of three runs.

| way | time |
|---|---|
| `INSERT` from a [catalog](../docs/guide/postgresql.md) | 4.0 s |
| one `COPY` pipe between two psql, in binary | 8.1 s |
| the same, in text | 19.5 s |

## A pool of gateways

By [this method](../docs/internals/benchmarks.md#a-pool-of-gateways). Three runs at 2cf40a1c, with all nodes and gateways on one otherwise idle 32-core AMD EPYC:

| Seconds, each run | Useful use of the sum, submit to commit | Steady use of each gateway | Rows an hour | Cluster CPU, s |
|---|---|---|---|---|
| 187.7, 188.1, 185.9 | 94.2%, 94.0%, 95.1% | 97.7% to 99.3% | 291 to 294 million | 1,369, 1,292, 1,163 |

## The vector index

Single runs with one worker, on a 32-core AMD EPYC. Vectors have 384 numbers, and a search wants 10.

| Made-up vectors, `vector_recall = 0.95` | Time | Recall | `./lanternfish bench vectors`, and |
|---|--:|--:|---|
| `CREATE INDEX` on 10 million | 76 s | | |
| Search of those; a full scan takes 2.2 s | median 0.060 s, p99 0.087 s | 1.000 | |
| Search of one row in 100 of a million, on eight busy cores | median 0.068 s, p99 0.12 s | 1.000, of 10 searches | `--rows 1000000 --checked 10 --where 'id % 100 = 0'` |
| Near-duplicates among a million | 58 s | 1.000, of 100 pairs | `--rows 1000000 --duplicates 0.05` |

Real embeddings are harder. These are 39,546 of all-MiniLM-L6-v2, of the texts of BANKING77 (PolyAI) and MultiDoGO (Amazon), given with `--embeddings FILE`:

| `vector_recall` | 0.8 | 0.95 |
|---|--:|--:|
| Recall of 100 searches for other texts | 0.983 | 1.000 |
| Recall of 4,232 pairs within a cosine distance of 0.1 | 0.976 | 0.991 |

## Index of these runs

| `./lanternfish bench` | measures |
|---|---|
| [`shapes`, `embeddings`, `calls`, `answers`](#other-shapes) | Searches and `ai_agg`; storing vectors; the CPU of a call; a worker that starts with an empty disk |
| [`table`](#the-whole-table) | 500 million rows with a proxy and packing |
| [`pipeline`, `refresh`](#the-nightly-pipeline), [`lake`](#from-lake-to-lake) | A night's statements; the bytes that a refresh writes; the job in an Iceberg catalog |
| [`waiting`](#plain-sql-while-calls-wait), [`shares`](#fair-shares) | Plain SQL while calls wait; users' shares under load |
| [`analysts`](#large-clusters) | Small queries beside a job, on up to 800 workers |
| [`job`, with other limits and faults](#the-quota) | Per-minute limits, and a gateway whose real limit is lower |

These were last timed on earlier releases: [clients' loads and fetches](#clients), [reading PostgreSQL](#reading-postgresql), [the storage layer](#the-storage-layer), [a table that is fed by small commits](#a-fed-table) and [backups](#backups).

With data caches that held the busy columns, 80 workers with 1,000 analysts and 300 scans made about 600 requests a second to the store.
