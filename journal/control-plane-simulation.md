# Simulating the control plane

The keeper, permits and leases are state machines over an `Environment` of clock, thread and messages. The simulation
replaces that and the store. The catalog's commit code blocks, so it runs on threads that move only while the timeline
waits for them. A schedule takes about 25 ms of CPU.

## What it found

| bug | how it showed |
|---|---|
| A new keeper told itself of its win by message. If that was lost, it never followed itself and never became a member | 2 of 2,000 schedules ended with a coordinator that saw no members |
| A restarted node gave up on its name, because late heartbeats and takeovers kept its last life on the roster | 8 of 2,000 ended with a node missing, some of them from the bug above |
| A takeover came too late when the keeper's last write had landed unconfirmed | A dip of 0.6 s in one of ten failovers |
| A new keeper treated owners that it had not yet heard as busy, and so granted the free permits to dead ones | No permits 4 s after an idle cluster restarted |
| **Over the quota.** A dropped owner that first heard from a new keeper, and got no grant, was taken never to have had a lease. Its per-minute permits were dealt out while still cooling | 6,014,286 tokens in a minute against 6,000,000, in one schedule of 2,000 |

The last one had passed thousands of schedules. It needs two keepers, a partition that heals at the right time, and a
minute at full load, because pacing hides most double grants. After its fix (`c7417cc`), 26,000 schedules showed no
broken promise. Three of them, all outside the 2,000 that CI runs, missed the check that 85% of the quota is used again.
Seed 25919 was traced: the owner had its whole grant, and requests of a tenth of the minute's tokens left one window at
82%.

## What it missed

- On 80 machines, a busy coordinator told workers that a new statement had ended. The grant was a task queued on the
  control thread, and a worker's query overtook it. The simulation ran queued tasks at once. With tasks delayed by up to
  20 ms, 47 of 50 schedules showed the bug.
- It sent one request at a time and left late writes out of its count, so it could not show that a gathered write was
  larger than the slack. A real SIGSTOP did. It now gathers writes, freezes owners just before one, and counts them.
- It judged per-minute limits by their mean and their worst window, and its senders looked for a free slot every 1 to
  2 ms. Real runs showed a gap in each minute, and empty slots; see [the quota](quota-scheme.md#what-real-processes-showed).
- Each coordinator has one committer, so the catalog's batching of concurrent commits is not simulated.

## Does it catch bugs?

CI plants nine around the real code, such as cooling from the send, a lease counted from its receipt, and a store with
two winners. Each is caught by some seed of the 2,000, most of them by one of the first 200.

Thirteen more were made once in the source, each by removing one rule. With the first set of faults, two passed all
2,000 schedules: a lease that outlasts its keeper's hold, and trusting a win without checking that it is the newest. Five
more broke the quota in three or fewer. Independent random faults rarely leave two keepers, each with workers, for ten
seconds. Three compound faults were added: a keeper split off with some workers and without the store, the same until
its ledgers are deleted, and a cut timed to the end of a lost owner's lease.

| rule removed | failing schedules before, of 2,000 | after, of 1,500 |
|---|---|---|
| a lease ends with the keeper's hold | 0 | 24 |
| a win must be the newest | 0 | 51, none over the quota |
| reclaiming waits for the delivery timeout | 1 | 6 |
| reclaiming waits for the window | 3 | 7 |
| write a ledger before acting on it | 1 | 6, none over the quota |

One mutation, forgetting to report ended statements, ran the simulation out of memory instead of naming a violation.
