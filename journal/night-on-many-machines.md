# A working night on many machines

## The questions
On one machine of 32 cores, [the night](working-night.md) used 44.7% of its quota, and analysts' p99 was 18.9 s. There, the gateways, the clients and all nodes share the cores, and the store is a local folder. So that run cannot answer these:

1. Do the job and small queries keep their pace beside 300 scans when each node has cores of its own, and the store is across a network?
2. Does every row stay right through a power cut, which loses unsynced writes, and through a slow disk under the store?
3. Does anything grow too fast with 80 workers and a table of billions of rows: the leader's work, planning, the fan-out of a small query, or the whole-table job's sample?

The first two need only 12 workers on 16 machines, so that runs first. The third needs 80.

All machines had four cores, but for the gateways' and the client's in the larger cluster, which had eight. Two workers shared a machine. Traffic went through tunnels that use the machines' own cores, and processors differ by up to a factor of two. Each figure is one run.

## 12 workers on 16 machines
At 14dc257b: 50 million tickets, a job of 10 million at 30,000 requests/s, and MinIO on four machines. A worker was slow throughout. A worker, the leader and a gateway died, one of the store's disks was slow for 45 s, and a machine with two workers lost power.

Both jobs' rows were right, and no limit was passed. But the benchmark failed, since the feed and the analysts got errors from the store. Only 47.2% of the quota was useful, the analysts' p99 was 114 s, and the second job was 294 s late, at 70.3% of the live price.

Before the slow disk, spells of 10 s used 23% to 94% of the quota. After it, the store did not recover for the rest of the run: [Z1433](bugs/fixed/Z1433-readers-keep-a-slow-store-down.md).

## 80 workers on 64 machines
10 billion tickets, of which only the job's 40 million have whole texts, on MinIO over 16 machines. Loading them took 739 s, with MinIO's cores full. The quota was 60,000 requests/s.

**With 300 scans,** `SUBMIT JOB` had not committed after two minutes, and the run was stopped. MinIO's cores were full, one write took up to 7 s, and nobody could log in. This showed the second half of Z1433.

**Without scans,** and with that fixed, the job used 96% to 98% of the quota from 25 s to 431 s. That held through a slow worker, which was left out after 4 s, a killed worker, a dead gateway and a slow disk. Later a machine lost power.
The kill of the leader did not happen, probably because its script could not log in to ask who led.

The rest went badly, since the store's cores were still full:

- The job had made its 25.5 million calls after 514 s, but committed only after about 1,050, just as the analysts were stopped: [Z1434](bugs/fixed/Z1434-commits-stall-on-a-busy-store.md). Meanwhile it started over at least twice, and moved once between live coordinators.
- It had 40 million distinct ids and no NULL. Its values and the gateways' peaks were not checked, since the benchmark was stopped.
- The job with a deadline was never accepted.
- Before any fault, the analysts' median was 4 to 14 s. It was 2 to 5 s once the job's calls had ended.

## The answers so far
1. The job keeps its pace of calls without the scans. Small queries do not, and the limit is the store's rate of requests, which nothing shares fairly.
2. Yes, with 12 workers and a power cut of workers. The store's machines did not lose power.
3. Requests to the store grow with the workers. The whole-table job was not run.

## The second attempt's questions
A store on one machine has neither the locks nor the cost of a request that a distributed one has, so again only 64 machines can say:

4. Now that large statements yield the store and catalog reads wait for writes, do commits, the job and the analysts keep going beside 300 scans of 10 billion rows, with every row right, through the leader's death too?
5. At what pace do 80 workers classify a whole table, and how long does its sample take?

## The second attempt
It ran 51903841 on 64 machines as before, with 10 billion rows, 1,000 analysts and the 300 scans. **It failed after four minutes,** so the job's rows were not checked.

| Seconds | Quota used | Analysts' median | |
|---|---|---|---|
| 10 to 107 | 81% to 97% | 10 to 17 s | The job was accepted at once, and the slow worker left out within 10 s. A worker was killed at 100 s |
| 107 to 147 | 51% | 16 s | |
| 147 to 212 | 3% to 5% | 17 to 20 s | The job stayed at 26% of its calls |

- Commits no longer stalled for minutes, but came only every 2 to 22 s. No batch was created for the job with a deadline, and most of the benchmark's own logins or status queries timed out.
- The median machine used 21% of its cores, and the store's busiest ones 75% to 100%.
- The pause was not traced. The job had read 5.5 million stored answers by then, so it may have been redoing pieces.
- The leader was killed at 227 s, in a commit, and MinIO lost the catalog's head: [Z1800](bugs/fixed/Z1800-minio-loses-the-head.md).

So the answer to question 4 is no. Question 5 is open: the whole-table job was not run.
