# Commits before reads

## The problem
On 64 machines, the catalog took 30 commits in 17 minutes, while a new key was written in 0.3 s: [Z1434](bugs/fixed/Z1434-commits-stall-on-a-busy-store.md).

A distributed MinIO locks each key for reads and for writes, and keeps no queue. A writer that meets a reader sleeps, and tries again. So a key whose reads overlap is never written. Ours overlapped more as the store got slower:
each coordinator opened further reads, and every node probed the head. Then each read that saw a new entry raced its writer to raise the head.

## Reproducing it
Four MinIO nodes, each in a network namespace, shared one core, which 32 writers of new keys kept full. A new key took 0.25 to 0.47 s at the median.
Three `Catalog`s in one driver each committed, with a pause of 1 s. There were 1,000 readers with the same pause, and 80 probes every 3 s. Each read was checked against the last acknowledged commit.
Each figure is one run of 45 s, on a busy machine.

| | commits | slowest commit, s | slowest read, s |
|---|---|---|---|
| Before | 13, 17, 18 | 22, 13, 14 | 23, 28, 21 |
| Before, without probes | 24 | 18 | 11 |
| Before, without readers | 21 | 26 | |
| Before, without either | 40 | 6 | |
| After, without notices between processes | 23 | 22 | 4.7 |
| **After** | 27, 35, 31 | 11, 13, 13 | 2.6, 4.3, 3.0 |
| After, with both keys read side by side | 32, 25 | 6, 10 | 3.4, 4.1 |

So probes and readers each cost about as much. The median read was 0.5 to 1.0 s before, and 0.7 to 0.9 s after. Stalls of minutes were not seen at this size.

## The design
What makes a commit or a read valid has not changed, only when requests are sent.

- A probe reads the log's first entry, which no later commit writes. So a running worker touches neither the head nor the next entry.
- A process keeps one read open. It takes that for lost only after 12 usual round trips, and at least 0.5 s.
- A committing coordinator tells the others, and their next reads wait for its end. A hold runs out after 12 round trips, and at least 1 s. A write that takes longer renews it for half of its time.
- A reader raises the head, or settles a commit in doubt, only after those holds, and one at a time in a process.

Committers still race for a number, at most one from each coordinator.

## Rejected
- **Both keys side by side** saves a round trip, but needs a rest between reads to leave the keys free. On the busy store the median read was then 0.9 s, which is no gain. It was built and removed.
- **Reading from the leader,** or without the head, was not built. The first makes a read depend on leases, and on every tool that commits. The second believes a false 404.

## What a statement waits for
These counts come from the code, and are the same as before.

| | reads of the catalog's keys | writes of audit records |
|---|---|---|
| A login | 2 | 1 |
| A query of a table | 2 | 1, while it runs |
| A query that pays for calls | 2 | that, and 1 at its end |

Statements share both. A coordinator has at most four audit writes open, each to a key of its own.
