# A long night on separate machines: what still grew with the work done

## The problem

[Durable pieces](durable-pieces.md) had been measured only on one machine, at up to 5 million rows. The same job was then run on 15 virtual machines
over four MinIO nodes, with 52 million rows. [Benchmarks](earlier-benchmarks.md#faults-on-fifteen-machines) has the final figures. The first run was given up at a quarter of its rows:

| Fault | At 7 to 11 million rows | At 12 to 14 million |
|---|---|---|
| A worker killed | 4.2, 5.4 and 1.5 s of the quota lost | Over 7 s, with the rate at 3% |
| Every node wiped, beyond the time down | 30 s | 32 s |

No row was replayed from the start, and yet the cost of a kill grew. On one machine with a directory for a store, it had been 1.1 to 2.5 s.

## The cause

My guesses were the redone pieces flooding the owners, or a slow new worker. A build that logged each load showed neither. The heirs of a dead owner's shards hold
those shards' look-ups until they have loaded their fingerprints, and that took 12 s. Two faults met:

- **Every heir read every segment.** A segment's name folded 1,024 shards into 512 bits, so with eight owners each name seemed to hold something for everyone. All 563 were read, seven times over,
  and the store's 2-core nodes were 85% busy with it. Names are now exact.
- **An eighth of the shards stopped them all.** A task keeps about a second of unsent calls at the owners. Held look-ups counted as unsent, so within two seconds they were all that it had out.

| Option for the second | Verdict |
|---|---|
| Let look-ups through as misses while loading | A second run of a job would pay again at the full rate |
| Keep each shard's index warm on its second-choice owner | Reads all night for a rare event, and does nothing after a wipe. Not built |
| **A job's held look-ups do not count as unsent** | The other shards fill the quota, however long the load takes. An owner holds at most 16,384 for a statement, which is a minute's worth |

With both, a kill cost 1.2 to 1.5 s at 7 million rows and 1.4 to 2.3 s at 31 to 35 million. The two were not measured apart. What is left is 0.4 s that a calm 30 s also loses, 0.7 s
for the dead owner's permits, and a dip when it gets its shards back.

The log also showed look-ups queueing for up to 3 s behind answers that were being restored, 25,000 under one lock. They are now restored 1,024 at a time.

## After a wipe

A successor waited 9 s for the old owners' leases: 6 s for a hold that the old keeper might still have, then delivery and a window. But a new process at an owner's address proves that owner dead, and
the dead hold no lease. Its permits now come back after 3 s; the simulation loses 3.8 s where it lost 9.5, and 8,700 further schedules kept the quota.

That did not meet the aim of 15 s, because the wait moved to the load. Of 35 s lost at 35 million rows, 8 were JVMs starting, and for 27 the rate stayed under 10%. I did not log that run. In the first, the
same stretch was the index load, bound by the store. After eleven kills most segments hold some shards of several owners, so each owner again reads most of them. An index that is merged by shard in the store,
so that an owner reads only its own few files, is the next thing to try.

## Statements beside a slow store node

With one disk at 20 operations a second the calls lose nothing, but new statements finished in bunches, about 15 s apart. Each reads the log's next entry and its head. I take it that MinIO holds a key's lock while
it is written, and with so slow a disk some background commit always has one of the two.

| Option | Why it was not built |
|---|---|
| Fewer background commits while the store is slow | A reader still waits for one whole write, and nothing changes for a destroyed node |
| Two heads, written in turn, and read whichever answers | A third write in each commit, and it does not help with a destroyed node either |
| Ask the other coordinators for the newest version, as jobs do | For a job a miss costs a few calls. For a read it breaks the promise that an acknowledged write is seen: a coordinator that has been dropped, or has just joined, can commit unseen |
| The same, with the writers listed in the catalog | Safe only if a new coordinator that reaches none of the listed ones waits a minute before it serves. That is the best candidate |

So a statement still waits, but it can now be cancelled or time out there, and queries of what is running are answered from the catalog as last read.

## A coordinator that is cut off

A statement that began just before a cut waited for it to heal, 28 s in one run. Failing everything after 4 s would end an hour's `CREATE TABLE AS` for a slow change of keeper. A statement now waits for
as long as it had run before the cut, which is never worse than twice the best choice. On the machines, those that had just begun then failed within 7 s. New connections still waited up to 19 s,
since a login read the store before it was refused. It now checks first; that was not measured again.

## Found on the way

Putting a job's staged files into the damage test hung it. A file that was cut short gave an I/O error, which a job takes for a passing fault: 200 tries on a directory, and on S3, by the code, for ever. It is now damage.

A job's progress went back once, from 78.0% to 77.3%, just after a store node was destroyed. A holder that cannot read the catalog stops claiming its jobs, and `system.jobs` took its figures from those claims. It now asks for them apart.
