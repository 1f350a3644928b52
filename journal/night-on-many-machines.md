# A working night on many machines

## The questions
On one machine of 32 cores, [the night](working-night.md) used 44.7% of its quota, and analysts' p99 was 18.9 s. There, the gateways, the clients and all nodes share the cores, and the store is a local folder. So that run cannot answer these:

1. Do the job and small queries keep their pace beside 300 scans when each node has cores of its own, and the store is across a network?
2. Does every row stay right through a power cut, which loses unsynced writes, and through a slow disk under the store?
3. Does anything grow too fast with 80 workers and a table of billions of rows: the leader's work, planning, the fan-out of a small query, or the whole-table job's sample?

The first two need only 12 workers on 16 machines, so that runs first. The third needs 80.
