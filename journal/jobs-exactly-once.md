# Jobs that commit exactly once

## The problem

A job has to outlive its coordinator, and a coordinator that seems dead may only be frozen. So two coordinators can be
running one job, and both can reach its commit. A client whose connection drops during a commit cannot learn the outcome
either.

## The decision

Safety rests on one check, and timing has no part in it. A job's catalog entry holds an epoch, which grows at each
cancel, resumption and takeover. A run commits its files and the job's `committed` state in one catalog entry, through a
function that sees the newest catalog and refuses unless the job is still running in the run's own epoch. Taking over
wrongly therefore costs a replay and nothing else. `JobsTest` freezes the holder with SIGSTOP, lets another coordinator
commit, wakes the first, and finds each row once.

An unknown commit outcome needed no code of its own. The run ends without marking the job, the next read of the catalog
settles the entry, and the job is either committed or started again.

The same shape drives everything else: a loop compares the catalog with the local runs, and starts or stops runs to match.
`SUBMIT`, `CANCEL` and `RESUME` only commit an entry and nudge that loop.

## Who takes over

Heartbeats through the catalog were ruled out without being built: its log entries are never deleted, and an eight-hour
job would add about 30,000. Membership alone is not enough either, since a coordinator that has lost only the store stays
a member and cannot finish. So coordinators ask the holder directly, and it claims a job only if it read the catalog in
the last 2.5 s. The same freshness gates its statement leases, which is what makes `CANCEL JOB` hold on a holder that
never hears of it.

| version | rule | a killed holder that was also the keeper |
|---|---|---|
| first (73f6ec6) | only the keeper takes over, after 1 s if the holder is not a member and 5 s otherwise | 5.5 s without a call, in the bad-night benchmark |
| now (670b0b4) | also any coordinator, after 0.5 s, if its connections to the holder fail at once | in one run of `JobsTest`, the job ran again 0.7 s before there was a new keeper |

The first rule was there to stop two coordinators that cannot reach each other from taking a job in turns for ever. What
it overlooked is that the first coordinator to start is usually both the keeper and the one that clients use, so the
takeover waited for a whole keeper election. The second rule keeps the bound another way: a coordinator that is not the
keeper takes from a given process only once (`TakeoversTest`).

Both rules at first counted the watcher's own pause as the holder's silence, and a coordinator that woke from SIGSTOP
took over a healthy job. A watcher now starts its clock again after any gap in its own looking.

## What a job pins

Tables are read at the catalog version of the `SUBMIT`, but gateways and models at the newest. Pinning those too would
make `RESUME` useless for the commonest failure, a wrong key or URL.

Budgets count all runs, since a job is one statement. The figures are saved every 5 s and travel with each claim. Saving
them before they are spent would close the remaining gap, at the price of a catalog commit on the path of the calls.

The pinned version was first rebuilt by undoing log entries, one read each. A running job and its user's spending add
about 1,400 entries an hour, so a takeover after eight hours would have waited for 11,000 reads of the store. No test ran
long enough to show it; it was found by reading. `SUBMIT` now stores a whole copy of the catalog at that version.
