# The keeper: whoever wins the next ledger

[Votes](hold-by-votes.md) later lengthened the hold and replaced the listing, and [the proof of the secret](moving-shares.md#links) changed with the TLS library.

## The problem

Someone must decide who is a member and who holds which permits. Nodes are given only a store and a secret, their disks
are disposable, and losing that someone should not stop the calls.

## Taking over without waiting

The usual lease election makes a successor wait out the old leader's term, and every call would wait with it. Here a
keeper writes each decision as the next numbered ledger before it acts on it. A deposed keeper can then only renew what
the last ledger grants, and its successor renews the same. So a takeover is safe at any moment, and only taking permits
back from a node that the successor has not heard waits for the old keeper's 6 s hold.

That leaves the length of an owner's lease, which must outlast a takeover and delays the reuse of a dead owner's share.
In the simulation, with 8 workers, in seconds of the whole quota lost:

| lease | for each worker killed | for each keeper killed |
|---|---|---|
| 1 s | 0.62 | 0.31 |
| **2.5 s** | 0.81 | 0 |
| 4 s | 1.00 | 0 |

On 8 workers the short lease is about even. The cost of a worker falls with the number of owners and the cost of a
keeper does not, and a short lease also turns every collection on the keeper into a dip. Most of a worker's cost is the
2 s for delivery and the window anyway. Treating a reset connection as proof of death would save the lease, but a proxy
or firewall resets connections of live processes too.

On real processes, killing or freezing a keeper that did not run the job left the rate flat.

## Deleting old ledgers

A ledger a second cannot be kept, yet a keeper that slept through a takeover could win a deleted number. A rule by age
would need clocks. Instead, a win counts only if a listing then shows it to be the newest.

## When to take over

- From a silent keeper, once no ledger has appeared for 1.5 s. Silence alone is not enough: two coordinators that cannot
  reach each other would take turns for ever. A keeper that hears no worker says so in its ledger.
- From a keeper that answers but cannot write. The first rule was 4 s without a new ledger. It dipped the rate for 0.6 s
  in one failover of ten, when a write had landed and the keeper never learned so: the watcher's clock restarted and the
  keeper's hold did not. Leases shorten as the hold runs out, so the watcher now reads that.

A keeper that woke from a SIGSTOP still named itself keeper for some milliseconds, and in both tries it took a running
job from a live coordinator. A node now names a keeper only while it has a fresh answer from one.

## After a crash of everything

A new keeper must assume that every owner was sending, so no call could go for 9 s, or 69 s under a per-minute limit,
even if the cluster had been idle. Granting on demand would delay every job's start. An idle owner now holds seven
eighths of a per-second share, which lasts at full pace until the rest arrives, and a quarter of a per-minute one. What
nobody holds is free at once.

## Statement leases

A lease for each statement and worker would grow with both. A worker has one lease from each coordinator instead, and a
renewal lists only the statements that ended since the last. Eight workers send 47.5 kB/s of control traffic when they
hold one statement and 47.8 kB/s when they hold a thousand. Changes of membership travel as differences, so with 800
workers the loss of one and of the keeper raised the traffic from 2.3 to 2.7 MB/s over the next 4 s.

## Proving the secret

Certificates would need a set-up step, so TLS runs with a throw-away key and each side's proof of the secret covers the
session's exported key material. A test puts a relay that opens the TLS between two nodes, and the proof fails.

## Eighty processes on one machine

At 50 requests/s, 80 worker processes on one overloaded 32-core machine used 97.2% of the quota with a busiest second of
49, and no node was dropped by mistake. They took 18 s to join once there was a keeper. Nodes that were waiting to join
asked 20 times a second whether answered or not; they now ask early only after an answer, and a second start took 9 s.
The machine's load differed between the two, so that is no clean comparison. The keeper's thread then took 7% of a
core for 80 idle workers, before most of its code was compiled.
