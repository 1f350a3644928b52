# Planned restarts of a coordinator

## The problem

A stress test by an independent tester (a model) restarted a coordinator with SIGTERM. All its 150 sessions were dropped, and 8.7 s of the quota
went unused. The others had to notice that the leader and the job's holder were gone, as after a crash.

## The design

**The lead.** Taking over is safe at any moment, and a leader that cannot write already invites the others to do so. A draining leader sends the same invitation,
and leads until one of them has won a ledger. So there is no new message, and the argument for the quota is unchanged.
In `PlannedStopTest`, the lead moved within 1 s in each of 30 restarts, and 0.0 s of the quota was lost.

**Jobs.** The holder stops its runs, which saves their spending and frees their budgets' ceilings. One commit then gives all its jobs to the successor, which is told at once.

**Sessions.** Each ends once it has no request and no transaction. Transactions are waited for, since a client that fetches from a cursor is idle in one between fetches.

**The limit.** A signal cannot say whether the whole cluster is stopping. Each node sees it in the members: with no active coordinator left, it drains for 5 s and not 25.

**Kubernetes.** A rolling update stalls, since a new release's pod is never ready beside the old ones. `Recreate` would make every change of configuration an outage.
So each release has Deployments of its own. An API server accepted the upgrade's steps; no pod was run.

## Measurements

Seconds of quota lost in the 10 s after SIGTERM to the job's holder, which in all but two runs (of ab2ea7d3) was also the leader. Two coordinators and two workers shared four cores of an overloaded machine,
with a job at 1,000 requests/s. Both builds ran at the same time. No second had more than 996 requests.

| Store | ab2ea7d3 | With the drain |
|---|---|---|
| MinIO, with 30 ms added to each request | 3.8, 3.4, 4.0, 3.8, 4.3, 3.9 | 2.7, 2.2, 2.6, 3.3, 2.3, 2.8 |
| A directory | 2.0, 1.5, 2.2 | 1.7, 1.4, 1.9 |

One upgrade from ab2ea7d3 on a directory, with the new nodes waiting, stopped SQL for 3.2 s.

## What is missed

The aim was 1 s. I expected most of the loss to be the time to notice, and it was not. In one run on MinIO, the job's next run began 0.6 s after the signal,
and made its first new call about 1.7 s later. The 190 to 340 calls in flight at a hand-over are sent again, as before.

An independent tester (a model) later lost 0.9 to 1.6 s in four restarts on a directory, at 1,000 requests/s. In the three whose logs were read, the next run began within 0.3 s.
Its open pieces then went through the 20,000 to 33,000 rows that were already answered, before they reached a new one. Five restarts of workers lost 0.5 to 2.1 s each.

Closing that gap needs the old run to go on calling until the new one does. That was not tried: two runs would then share a budget, and a cancel would have to reach both.
