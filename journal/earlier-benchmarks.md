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
