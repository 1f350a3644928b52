# Calls without the store: a hold renewed by votes

## The problem

The keeper stayed in office by writing to the store each second, and a write waits for the store's slowest node. On separate machines, one slow disk of four
stopped all calls for 47 s, and a destroyed node for 27 s. In a versioned bucket the listing after each write walked every deleted ledger, and took 8.5 s after three days' worth.

## The hold

A successor cannot tell "all dead" from "cut off and still calling". So whatever lets a keeper outlast the store is paid for after a total loss. Seconds of quota lost:

| | 45 s stall | keeper and 1 of 8 owners destroyed | all restart in place | all replaced |
|---|---|---|---|---|
| a write each second | 47 | 1 | 9 | 9 |
| a 60 s hold | 0 | 8 | 63; 9 with proof of death | 63 |
| coordinators vote | 0 | 1; with one coordinator, 8 | 9 | 63 |
| **all members vote** | 0 | 1 | 9 | 63 |
| the last, in the simulation | 0.2 | | 9.5 | 63.5 |

The first four rows are arithmetic, and only the last design was built. It adds no message: a renewal carries the keeper's clock, and the next heartbeat echoes it. Two planted bugs, a minority that counts as a
majority and a successor that does not wait for the voters, put a window over the quota at seeds 98 and 794.

On real processes, with the only MinIO frozen for 45 s, a job at 2,000 requests/s used 98% or more in every 5 s. After these changes 12,000 further schedules broke no promise.

- **A keeper without a hold must still answer.** One that pauses during a stall could otherwise never get votes again. It sends renewals of length 0.
- **Proof of death.** The plan was that a new process at a voter's address counts for it. But nodes take any free port by default, so every restart would have cost 63 s.
  A node now finds its last life in the ledger and, if that was on this host, binds its port for a moment. A refused connection would not do, since a firewall refuses too.
- **Freshness of jobs.** I had renewals name the newest catalog version, so that a job could go on without reading the store. Asking the other coordinators does the same without the keeper, and I took mine out.

## Finding the newest ledger

| option | verdict |
|---|---|
| List the folder | Slower each day in a versioned bucket |
| A head that is overwritten with each ledger | 86,400 versions of one key a day. As far as I know MinIO keeps those in one file, which would be worse; not measured |
| Keep the binary prefixes of the number, and search | No head at all, but about 25 reads to check each win |
| **A floor, raised every 256 ledgers, and probes from there** | One read to check a win, and 2 to 18 to find the newest |

A damaged newest ledger may have granted anything, so skipping it is unsafe. An older one stands in, with the whole quota held by a lost owner, and the usual rules give it back.

## Proving the store

A worker on a copy of the store found the real keeper there, joined, and wrote table files that only the copy had. The copy has the same id and, on another server, the same
location. What it cannot have is the keeper's next ledger, so a node joins once it has seen one appear. Having the node write a marker would also catch a live replica, which this does not, but would change the copy.

The first form had a joining worker read ten times a second until it saw one. When 396 started at once on three small MinIO nodes, the keeper's next write timed out for over a minute, and so nobody ever
saw a new ledger. I believe that their probes of its key starved it; the simulated store has no load, and could not show that. A worker now reads again only when a renewal names a ledger that it has not read, and
rests ten times as long as a slow read took. The same start then took 35 s, and 396 more 41 s.

## On separate machines

At 5,000 requests/s over four MinIO nodes, a job used 98% or more in every 5 s, both with one disk slowed for 45 s and with one node destroyed. New statements still read the catalog, and waited up to 13.5 s.
