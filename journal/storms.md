# Storms on a coordinator

## The problem

In [the night at the target's size](where-the-time-goes.md#what-gave-way), coordinators drowned when 300 scans began over 75,000 files, and again whenever one died and its sessions moved to the others.
The slowest queries spent 47 s "outside" the engine, connecting 1,000 analysts took 105 s, and creating them 124 s.

## How we knew

A second night on those machines (ca3bc56e4) was recorded with JFR, for 30 s of its steady state and 40 s after the leader's death. `bench storms` then made the same storms on one machine.

| Finding | Evidence |
|---|---|
| Each scan listed all files, and gave each a home | 30% of the coordinators' Java samples, and about 40% after the death. The cache of whole tables' splits missed, since the scans had a filter and the feed changed the table several times a second |
| Each request for a split listed all 80 workers | 10% of the samples after the death, mostly on the one thread that serves all requests |
| Network threads waited behind virtual ones | The thread for calls stood 3.2 s at the ledgers' monitor, and the one for requests 0.9 s at that of the daily limits. A monitor wakes one waiter, and a virtual one must first get a carrier |
| A busy coordinator was taken for a lost one | Its answer to "are you alive" missed its 500 ms about once a second. Each statement then [settled its commits](bugs/fixed/K28-unknown-commit-stays-unsettled.md) by an entry of its own. One dump had 203 waiting so, while the log took an entry a second |
| A starting coordinator held connections | It listened for 42 s before it served |
| Appends of 92 files were not grouped | 45 at once made one commit a second, since each wrote its snapshot again inside the leader's round |

Three suspicions were wrong, or the benchmark's.

- **Password hashing was not the cause.** The server does no PBKDF2 in a SCRAM login, and the TLS handshake is most of the few milliseconds that it spends. The second night connected its analysts in 12 s.
  The first one's 105 s were 50 waves of 20, and a login waits up to 2 s for its record in the audit. That fits a store that was still busy, but was not proved.
- **Creating users** was 3,000 statements in one session, each of which waited for its own read of the catalog. The benchmark now uses 20 sessions, and connects all analysts at once.
- **"Outside" included tries that failed,** such as a minute's wait for a coordinator that was cut off. The benchmark now gives `failed_tries` and `login` apart.

## What changed

| Change | Why this way |
|---|---|
| The splits of a manifest that is read whole are kept (`SplitLists`) | A manifest outlives commits, and its summary proves that every row passes a filter. A cache by table and filter would miss at each commit. It replaces the cache of whole tables |
| Splits get their homes as readers ask | Most scans of a burst are held after their first splits |
| While the run queue is long, all users' statements share one line, and logins have another (`UserTurns`) | A read of the catalog passes through that queue many times, so it must be short. A permit held for a whole statement would also be held while the store is slow. In the statements' line, logins would wait behind hundreds |
| Network threads look at those two locks again every millisecond (`LoopLock`) | Spinning would waste the cores that are short |
| A late answer ends the wait for an entry, and those who read one version share one commit | Settling only once for a silent coordinator would be wrong, since it may go on committing |
| A starting coordinator refuses logins with 57P03 | Drivers then try the next host |
| Appends are grouped up to 256 kB of files' descriptions | A batch of 512 then still fits in a message |
| A home whose store is silent declines at once | Each reader used to wait a second for it, every 4 s |

## Measurements

`bench storms` with its defaults: 333 analysts, a feed, 1,000 logins and then 100 scans of 75,000 files, on MinIO. The coordinator had two cores, and four workers, the store and the client shared six.
Other work used the same cores, at a load of 60 to 110 on 32, and each JVM was new. So compare only within a pair. Each figure is the analysts' median and p99, in seconds.

| Build | The 1,000 logins took | During them | The scans' first 20 s | Their next 20 s |
|---|---|---|---|---|
| Before, with no cores set apart | 5.4 | 1.2; 4.4 | 2.5; 10.7 | 11.5; 23.0 |
| Shared splits and lazy homes | 11.1 | 3.0; 10.9 | 3.7; 9.4 | 2.1; 5.8 |
| The same, with the two lines, run next | 6.8 | 1.1; 3.6 | 1.7; 6.0 | 1.3; 2.8 |
| Before | 13.5 | 5.4; 27.1 | 5.2; 12.2 | 5.1; 10.5 |
| All changes, run just before that | 12.7 | 3.5; 8.7 | 2.7; 6.9 | 1.8; 4.9 |

Each is one run. In the last pair both JVMs were still warming up during the logins, and the older build's more so. The aim of a few seconds for 1,000 logins, with no delay to queries, was not shown.
The clients' own hashing ran on the workers' cores. The other changes have tests, and were not timed one by one.

## What stands in the way

- **A new JVM.** The compiler took 20% to 28% of a coordinator's time in these runs, and its first queries took 10 s or more. A restarted coordinator gets its full share of sessions at once, and may become the leader.
- **A filter that a manifest's summary cannot prove,** such as `status = 'open'`, is still tried on every file by every scan. So is a manifest with marked rows. Those listings take turns.
- **JSON** is 11% of a coordinator's samples, half of it on the thread for requests. Owners' reports take 2% besides.
- **A worker that loses the store starts large scans over,** after 4 s. The benchmark counts a scan's highest progress, so that looks like a stop. It may explain more of the night's 60 s than the homes did, which was not tested.
- **The drivers' pool has a monitor too,** at which network threads stood for up to 0.3 s.
- **Larger appends** still race, in no order.
