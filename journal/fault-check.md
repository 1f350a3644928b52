# The fault check

## The problem

Each module had fault tests of its own, one fault at a time, and the simulation covers only the control plane. Nothing
ran all kinds of statement together under faults and judged them without the engine's counters. The check was written
from the promises and the manual, apart from the code that it judges.

## Method

Clients write down what they send and get, on the gateway's clock. Rules read that record afterwards, so they are pure
functions and a unit test can plant a breach of each. The check needs only JDBC URLs and a gateway URL, so the same
code judges a local cluster, which it breaks itself, and one on other machines.

- **A tag in every input** lets the gateway count each statement's requests and time its last one.
- **A predicate with a known result.** The LIMIT promise leaves out rejected rows, but the gateway cannot know which
  answers the query rejects. So the query compares the answer with a bound that depends on the id, and the rows that
  must fail carry a second tag.
- **The gateway enforces a lowered quota,** from 1 s after `ALTER GATEWAY` returns. Resetting its counts would have lost
  the tags and the window across the reset.
- **Sessions stay open** after a cancel. Closing them is a cancel too, and would hide one that failed.
- **All writes go to one ledger** of two tables, so every read checks every write, jobs included.
- **A LIMIT inside an INSERT,** over a join, under an `ORDER BY` with ties, or with `EXISTS`. A query that has returned rows
  is not replayed, and a write is.
- **A cleared cache is judged by a lower bound.** Rows asked about before and after `CLEAR MODEL CACHE` must have been
  answered twice. Retries only add to that count, so the rule cannot fire by chance.
- **Errors are allowed during faults, and not afterwards.** A cluster that failed everything would otherwise pass.

## The rules

Sixteen clients work through all coordinators: jobs that want the whole quota, LIMIT queries, inserts under a LIMIT, plain
inserts and transactions, reads, statements that are cancelled or outrun their budgets, queries around a `CLEAR MODEL CACHE`,
an administrator who lowers the quota, users who lose a right, a watcher of `system.jobs`, and one that vanishes. Some rows always
fail, and 0.5% of requests get a 500. Afterwards every kind of statement must end as planned once more.

| promise | the record must show |
|---|---|
| Answers | Every row returned or stored has the answer to its own text, or NULL exactly where the gateway refuses that text. No statement without such a text fails on a row. |
| Quota | The busiest sliding second is within the quota. The gateway enforces each lowered quota and refuses nothing. |
| Cancel | No request arrives over 2 s after its statement's end: success, error, CancelRequest, `CANCEL QUERY`, `CANCEL JOB`, timeout, closed portal or closed connection. A vanished client's statement ends 30 s after the last packet could reach it. At the end no worker holds a byte. |
| Writes | Each read sees each write whole or not at all, and misses none that was acknowledged or seen before. No refused write is seen. No update is lost. A job submitted twice has its rows once, and none newer than its snapshot. An `UPDATE` or `MERGE` job changes each of its rows once or none at all, reports that count, and keeps a row that another writer added. |
| LIMIT | The row count, and [the calls](#how-a-limits-calls-are-counted) that the gateway answered for that statement. |
| Budget | No more requests arrive than `max_model_calls`. After a lost node the statement may fail with fewer. |
| Cleared cache | Rows that were asked about before and after `CLEAR MODEL CACHE` were answered twice. |
| Jobs | No job fails. It buys again at most 2 s of the quota for each fault of a node in its life, and 2 s more. It never shows the same `progress` for 30 s with no `waiting_for`. |
| Revoked | After `REVOKE`, `NOLOGIN` or `DROP USER`, no request of the user's job or statement arrives over 7 s later: 5 s to stop, and 2 s as after any end. Their next statement fails, and so does the `COMMIT` of their open `REPEATABLE READ` transaction. |
| Progress | No error is internal. Within 60 s all nodes are back, and within 60 s more a job gets 75% of the quota. |

A full run has eight more clients, which `PromisesTest` leaves out. Five work on a table of 100,000 rows in files of over 1 MB, so that
changes write position deletes: by `UPDATE`, `MERGE`, `DELETE` with `INSERT`, and jobs, beside `OPTIMIZE` and `VACUUM`. Each change appends its tag and its answer
to a text in its rows. Split again, those texts are a part of the ledger, so the rules for writes judge them with no new code.

| feature | the record must show |
|---|---|
| `RETURNING` | It gives exactly the changed ids. Each text ends with this change, and begins the text that a later read finds. |
| Position deletes, the data cache | Every read of the whole table finds each row once, with a value that follows from its id. |
| A materialized view | A refresh and a read of the view together are a read of the table, and obey the rules for reads. Each row has its own answer. |
| A job with a model predicate and a LIMIT | As for any insert under a LIMIT. |
| Bills | `system.queries` shows no fewer calls than arrived, unless a node failed meanwhile. After the recovery it shows exactly as many. |
| Stored answers | After all faults, `model_cache = 'only'` finds every answer of a query, unless a fault of a node began during it or within 3 s after. That includes answers bought while a worker was away. |

`RulesTest` plants a breach of each rule in a record. Other tests cover what the record cannot show: `MemoryTest` a stalled gateway,
`CancelTest` the abort of open requests, `CrowdTest` and `LargeArgumentsTest` one statement's harm to others, `DamageTest` damaged
files, and [the simulation](control-plane-simulation.md) rare orders of events.

### How a LIMIT's calls are counted

The gateway counts a request as answered even if the reply dies with its node, so the check must tell retries from spare calls.
A fault here is one of a node, and counts from its start until 5 s after it is undone.

| statement | may have answered |
|---|---|
| An unhedged select list that overlapped no fault | n |
| The same, if it still sent requests 3.5 s after it began | n distinct inputs, and W x B repeats, since a slow machine may have stalled a node |
| Any other | n + W x B, beyond the rows that a predicate rejects |
| For each fault that overlaps both the statement and the time from its first request to 0.1 s after its last | One more repeat of each input, and no new input |

Once the cluster has recovered, no repeat is excused and abandoned requests count too. Calls are not counted for statements
that share them, have failing rows, or ask inside `EXISTS`. The report says how many statements had an excuse: about 88% in a
full run, whose faults are only 2 to 8 s apart.

The count can err both ways:

- One needless repeat of each input passes during a fault, and for 5 s after it.
- A node that stalls for 4 s by itself is a fault that the check does not know of. Its retries count as a breach if they take a
  statement past n + W x B, as one embedding request can. So does any retry in an unhedged select list that sent nothing after
  its first 3.5 s.

## Cuts on one machine

Signals give kills and pauses, but three of the first five defects needed a network. A client that vanishes needs one too.

| option | verdict |
|---|---|
| A relay that goes silent | Its kernel still acknowledges every packet, so the coordinator sees a live client that has stopped reading, which it must not drop |
| Dropping by port in one namespace | A cut node's new connections have new ports, and get through |
| `tc netem`, or a packet filter | Needs kernel modules that the test machine lacks |
| A namespace for each node, and a wrong hardware address in its neighbour table | Chosen. Packets leave and are lost, in one direction at a time, and neither end is told. It needs only `unshare` and `ip` |

The check starts itself again in a namespace of its own, and refuses to configure one that already has an address.
`PromisesTest` leaves out the network and MinIO, since many containers may not make namespaces.

## Runs

### The latest

These follow position deletes, the data cache, stand-ins, and settling with only the nodes that took part. All but 8101 have the eight further clients.
The local runs shared 32 cores with other work, at a load of 20 to 65. The quota was 2,000 requests/s, except in 8105.

| seed | commit | options | faults | requests | busiest second | `RETURNING`s, refreshes, jobs under a LIMIT | violations |
|---|---|---|---|---|---|---|---|
| 8101 | 05206a0a | `--network --minio --http 2 --round-trip 80ms` | 26 | 563,398 | 1,992 | | 0 |
| 8102 | ab418f15, with the new clients | | 6 | 142,660 | 1,992 | 26, 48, 7 | 0 |
| 8103 | f61c4fb3 | as 8101 | 26 | 595,005 | 1,992 | 125, 186, 18 | 0 |
| 8104 | with three planted defects | | 3 | 103,157 | 1,992 | | 63 |
| 8105 | c93abd50 | `--network --workers 5 --quota 1200`; every fault hits a worker | 16 | 221,596 | 1,196 | 108, 201, 10 | 0 |
| 8106 | c93abd50 | `--minio` | | | | | no verdict: in a container, MinIO does not start on loopback addresses |
| 8201 | bfc4ae79 | as 8101 | 26 | 556,627 | 1,992 | 139, 142, 24 | 0 |
| 8202 | bfc4ae79 | | 16 | 283,951 | 1,992 | 99, 186, 14 | 0 |
| 8203 | bfc4ae79 | 14 machines, `--seconds 420 --workers 6` | 13 | 574,417 | 1,992 | 77, 94, 24 | 0 |
| 8204 | fd971171 | `--http 2 --round-trip 80ms` | 16 | 295,944 | 1,992 | 123, 238, 14 | 0 |

**The planted defects** were each found by their own rule. A refresh that overlooks a file's new position deletes gave 46 violations, a worker
that leaves some segments of answers out of the store 11, and a statement that is settled without its workers 6.

**The 14 virtual machines** were 6 workers, 3 coordinators and a four-node MinIO with `MINIO_FS_OSYNC=on`, of 2 cores each, and one of 6 cores for the gateway
and the clients. With faults further apart, 162 bills were judged, and only 126 of 371 LIMITs had an excuse for repeats.

| kind | faults |
|---|---|
| Power loss, dropping unsynced writes | A worker; a MinIO node; all nodes and all of MinIO within 2 s, after which calls stopped for 18 s |
| The same, and its directory wiped | A worker; a coordinator |
| Pauses of 7 s | A worker; all coordinators |
| Cuts of 13 to 15 s | The first keeper from the other nodes; the nodes in two; a coordinator and a worker from the store |
| A one-way cut of 1.6 s | The workers to the gateway |
| Clock steps of 10 minutes, and back | All coordinators ahead for 15 s; a worker behind for 12 s |

Seen, though no promise is broken:

- **MinIO can stay stuck after a freeze.** In 8103 statements on all coordinators waited 82 s more after a 15 s pause of the store, although a keeper was
  chosen at once. We suspected our own retries. But MinIO alone, with three `curl` clients racing to create numbered keys and three reading, left the next key
  unanswered for 120 s after 1 of 12 such pauses, and for at most 0.4 s after the others. We infer a stale lock on the key that was being written.
- Three statements that had waited through that then lost one race for the catalog, and failed with 40001 and "other commits kept coming first". The
  SQLSTATE is right, but the message blames the wrong thing.
- In 8203, while a coordinator and one of six workers were cut off from the store, calls ran at under a quarter of the quota in most seconds. The cause was not found.
- In 8203, some reads of the ledger's many small files took 24 to 28 s.

### After the rebuild

These are all the earlier runs since the call path, the answer store, the keeper's hold and jobs were rebuilt. Each had 4 workers and 3 coordinators, on one
machine of 32 cores that other work kept busy, with a load of 15 to 150. The last four are at 38fa56b2 and 1a16a640.

| seed | options | faults | requests | busiest second | jobs | users revoked | clients vanished | violations |
|---|---|---|---|---|---|---|---|---|
| 7001 | the check before it was widened | 15 | 257,461 | 1,992 of 2,000 | | | | 0 |
| 7002 | `--network --minio` | 26 | 582,667 | 1,992 | 16 | 24 | 10 | 2, the check's own |
| 7003 | `--http 2 --round-trip 80ms` | 7 | 162,493 | 1,992 | 6 | 11 | | 1, the check's own |
| 7004 | `--http 2 --round-trip 80ms` | 11 | 99,614 | 996 of 1,000 | 8 | 13 | | 0 |
| 7005 | `--http 2 --network --minio` | 10 | 180,766 | 996 of 1,000 | 13 | 13 | 5 | 0 |
| 7006 | `--http 2 --round-trip 80ms --network` | 22 | 635,802 | 2,992 of 3,000 | 11 | 22 | 6 | 0 |
| 7101 | `--network --minio` | 26 | 567,840 | 1,992 of 2,000 | 16 | 24 | 9 | 0 |
| 7102 | `--http 2 --round-trip 80ms --network` | 22 | 432,192 | 1,992 | 12 | 22 | 7 | 0 |
| 7103 | | 16 | 307,696 | 1,992 | 12 | 17 | | 0 |
| 7104 | | 16 | 228,969 | 1,992 | 7 | 15 | | 0 |

A revoked user's last request came at most 1.8 s later, and a vanished client's 24.8 s. No job bought over 798 answers again. Interactive
statements gave up on the gateway only when it failed every request.

The three violations were a mistake in the workload: the join job grouped by `id * 3`, which overflows on the ids of late rows. It now groups by
`-id`. Seeds 7002 and 7003 had also been started once before and stopped without a verdict, since the check kept trying to drop a user who held a
grant, which is refused as in PostgreSQL.

To see the new clients catch a real defect, one run (seed 7007) had the periodic revocation check and the detection of silent clients slowed to a
minute or more. It reported all five revoked users and the one vanished client.

Seen, though no promise is broken:

- While the whole store is paused, the watcher gets no answer from `system.jobs`, so a job's reason cannot be read then.
- Writes failed with 58030 in one run of the three that restarted MinIO's nodes: 13 on `SlowDownWrite`. None became visible.
- On MinIO, a read of the ledger's many small files took up to 12 s late in a run, and up to 53 s around restarts of all nodes.
- One job's `progress` was 0.69 with 139,614 of its 400,000 rows done. The cause was not found.

### Before the rebuild

At commit ce961d0, each run of the check had 4 workers, 3 coordinators and a quota of 2,000
requests/s. None broke a promise.

| run | requests | busiest second | LIMIT queries | inserts under a LIMIT | writes acknowledged, refused, unknown | reads |
|---|---|---|---|---|---|---|
| One machine, `--seed 9501` | 210,483 | 1,992 | 245 | 57 | 160, 244, 3 | 540 |
| One machine, `--seed 9502 --http 2` | 184,147 | 1,992 | 197 | 53 | 131, 211, 1 | 462 |
| One machine, `--seed 9503` | 193,608 | 1,992 | 214 | 52 | 145, 202, 0 | 517 |
| 13 machines, `--seed 9504 --seconds 420` | 590,560 | 1,992 | 611 | 129 | 339, 530, 1 | 279 |

Most refused writes were meant to fail or be cancelled. The latest request arrived 1.4 s after its statement's end. Apart from
these runs, all nodes were frozen 40 times in the middle of a statement's calls, and once a worker made one write on waking.

**One machine** (14 cores shared by up to three runs, a directory store). A worker is killed, wiped, drained, paused, or paused ten times
in a row. A coordinator is killed, stopped or paused. The keeper is paused, or killed alone or with a worker. All nodes
at once are paused, killed, or killed and wiped. The gateway fails every request for up to 15 s.

**13 virtual machines** of 2 cores: the nodes, a four-node MinIO with `MINIO_FS_OSYNC=on`, the gateway and the clients.
Each fault struck once. The last column is from runs on the same layout at 683f7d3 and e9ee82a, which broke no promise either.

| kind | at ce961d0 | only earlier |
|---|---|---|
| Power loss, dropping unsynced writes | One worker; all nodes and all of MinIO at once | |
| Kills and pauses | The keeper killed; the keeper and a worker each paused for 7 s | |
| Cuts of 8 to 18 s | The keeper, or a worker, from the other nodes; the keeper, or another coordinator, from the nodes and the store | A worker from the gateway or the store; the nodes in two; MinIO two against two |
| One-way cuts | A coordinator to the other nodes, for 10 s; the gateway to a worker, for 8 s; the workers to the gateway, for 1.6 s | MinIO to the coordinators |
| A bad network | 100 to 300 ms of delay and 3% loss on all workers, for 20 s | |
| Clock steps | | All coordinators 10 minutes ahead and back; a worker an hour behind and back |
| A full disk | | On a worker; on all of MinIO, where writes failed with 53100 |
| Destroyed, and replaced with an empty disk | A worker | A MinIO node; a coordinator |

Calls resumed 18 s after the power loss on all machines. A power loss closes no connection, so clients that were waiting
for a reply waited out their own socket timeout of 45 s.

Not tried in these runs: Amazon S3, per-minute and token limits, and a client that is cut off from its coordinator.

## What it found

| where | what happened | cause | fixed in |
|---|---|---|---|
| Machines | Two INSERTs ignored a CancelRequest, ran for nine minutes, and committed 400,000 answers each | The cancel came while the statement waited for the store, before it counted as running | 82eb8c3 |
| Machines | Clocks ran 10 minutes ahead for 14 s. Then 585 writes failed with XX000 | Iceberg refuses a snapshot over a minute older than the last | 7fd211e |
| Machines | A worker cut off from the store alone stalled reads and LIMIT queries for the whole 25 s | Only the S3 client's timeouts bounded it. After the fix a 70 s cut held nothing up for over 9 s | b7cfceb |
| Local | `LIMIT 138` on 2 workers got 236 answers, with every node paused for 6.6 s | Not established. Two candidates were removed: unread replies were dropped with the lease, and a replay could take other rows. A replay of a model predicate still can | a52da8b, 63b3a14 |
| Local | Two 429s halved the rate for 14 s | The back-off took its measure from a second in which shares were moving | b3ebf17 |

The three from separate machines need a store that hangs or a clock that steps, which signals on one machine do not
give. No run showed a wrong answer, a torn or lost write, or a job that committed twice.

There were five runs on separate machines, of 320 to 420 s of faults each. The first two failed as above. The last three
passed, and the fourth met both the clock steps and a CancelRequest during a store outage again. The LIMIT overshoot did
not return in a run with 20 kills and pauses of workers or of everything, but it was rare before the fixes too.

## Wrong guesses

**522 requests in a second of 520.** The first run of the short test failed so, within a second of a frozen worker's
waking. It looked like a late write that outgrew the slack. The same seed with 14 pauses then gave 518 at a gateway
with exact kernel stamps, and four refusals at the fake model. The fake model took its stamps from `TCP_INFO`, which
counts 4 ms ticks: against `SO_TIMESTAMPNS` they were off by -3.9 to +3.4 ms, and the permits kept 2 ms in hand.
Allowing a few requests over would have hidden a real overshoot of that size, so the instrument was fixed instead
(04f7c21): 400 stamps then lay in a band of 0.13 ms. The permits' guard went to 4 ms too, since a real gateway may be as
coarse.

**192 answers for `LIMIT 96`.** Replies were being dropped on their way back, so the gateway counted as answered four
requests that the worker saw fail and sent again. The promise allows that. We kept the rule at first, thinking that only a
lossy network could do this. [A frozen worker does it too](#replies-that-die-with-their-node).

**Every node died after a pause.** The shell that had started the check exited while the nodes were stopped, which is
when the kernel hangs up on an orphaned process group. Started with `setsid`, the same seed passed.

## Replies that die with their node

The short check once reported 92 calls for `LIMIT 46` with a slack of 32. The gateway had seen two embedding requests of
46 rows each. The first arrived 45 ms before a worker was frozen, when the median reply took 100 ms. The second came
4.2 s later, just after that worker was given up. The gateway counted both as answered, since a frozen process's socket
still takes a reply. No system can finish that query without asking again, and the promise leaves retries out, so the
rule was wrong. Chat calls show it too: six pauses aimed at `LIMIT 200` on 2 workers gave 230 to 235 answers to exactly
200 inputs, against a bound of 232.

| option | verdict |
|---|---|
| A wider slack | It would have to cover every open request, which can be all n rows, and would excuse new inputs as well |
| Count calls only after the faults | Blind to a replay that takes other rows, which the check had found before |
| Count only distinct inputs under faults | Blind to any number of repeats, even far from a fault |
| Excuse a repeat only if the first answer came just before the fault or during it | The strictest. But how long a reply lies unread or unstored depends on the machine's load, so any margin can fail by chance |
| Excuse one repeat of each input for each fault that the statement overlapped | Chosen. It needs no margin before the fault, and new inputs keep the old bound |

The fake model counts how often each tagged input is answered. A statement that overlapped no fault of a node has no such
excuse, and [overlap was later narrowed](#a-second-look-at-the-limit-rule). A fault counts for 5 s after it is undone,
because a node can be given up after it wakes: the same record has a worker lost 0.1 s after the keeper's pause ended.
Inserts under a LIMIT are now judged during the faults too.

The price is that one needless repeat of each input passes during a fault. That did happen, and a kill aimed by hand
found it: a replay of `LIMIT 4000` over a join bought the lost worker's last second of answers again, 4,194 to 4,398
answers against a bound of 4,064. Since a1a3b92 the coordinator keeps those answers, and the same three kills gave 4,012
to 4,028. A pause gave 4,068 answers to 4,008 inputs, down from 4,458. In a full run, 146 of the 185 statements whose
calls were counted came near enough to a fault to have this excuse.

## What it cannot see

- It counts a statement's requests and times the last, but does not see each one. So it checks neither even spacing nor
  that open requests are aborted within 2 s.
- It sets only a per-second quota. A per-minute limit idles for 69 s after every node has crashed, which would starve the
  other clients.
- It does not bound the answers that are paid for again. The documented bound is a second's worth, and on a slow machine
  no client can tell that an answer has reached the store.
- Under a fault it cannot tell the retry of a lost reply from a replay that buys a delivered answer again.
- A kill seldom lands inside a commit: a run has a handful of writes with an unknown fate at most.
- Its jobs have 8 s of the quota to do, so it cannot show that a failure's cost stays flat in a long job, nor does it count repeated scans.
  `DurableJobsTest` covers pieces.
- On one machine it cuts no power and steps no clock.
- It reads bills in `system.queries`, not in `system.usage`, and does not judge those of statements that met a fault of a node.
- It does not use `agreement`, `ai_agg` or schedules.
- The rules do not time statements during a fault. The stalled reads and the halved rate were found by reading the
  record.

## A cancel that overtook its statement

The whole suite, pinned to two cores at 8122620, failed the short check once: an INSERT ran on for 90 s after its
CancelRequest. It was among the first statements of a coordinator that had just restarted. The client sent it at 45.2 s and
cancelled it within 2.5 s, but it got its query id only at 49 s. We infer that the cancel found the session idle, and was
dropped as late. PostgreSQL has the same race, but there a lost cancel costs no money.

Looking for unread bytes would not work through TLS. Instead a cancel that finds its session idle now waits about a second
for a statement to begin. Drivers wait for the cancel's connection to close before they send another statement, so the
price is that a cancel which really is late holds its client for that second. A longer overtaking still loses the cancel.

## A second look at the LIMIT rule

The new rule was reviewed apart from its making. The old one was wrong: in both failing records the first request came within
45 ms of the freeze, and the second 4 to 5 s later. But the new one was not as strict as the record allows, since 86% to 88% of
the counted statements lay near enough to a fault to be excused. It was tightened in three ways, each only as far as it stays sound.

| change | where it stops, and why |
|---|---|
| No slack for an unhedged select list that met no fault | "Met" goes by the statement's whole life, not its requests, since the promise gives slack whenever a node fails. One that still sends after 3.5 s keeps the slack for repeats only: a node that a slow machine silences is given up after 4 s, and its retries are allowed |
| A fault excuses repeats only if it overlaps the time from the first request to the last | That time ends 0.1 s late, since faults and arrivals are timed by two clocks, and a retry can follow a kill at once. It never reaches outside the statement's life. At first it did, and three recorded statements gained an excuse from a fault that began after they had ended |
| `--fault-times` gives the real faults on separate machines | Without the file, the whole load is still one fault. With it, a statement that meets two faults has two excuses, as on one machine |

We did not excuse a repeat of every input in each long statement. That would cover any stall, but a gateway outage makes
statements long too, and needless repeats after it would pass.

| runs | statements counted | excused, by the statement's life | excused, by its requests | allowed no slack |
|---|---|---|---|---|
| Full, seeds 8411 and 8412, 6 cores | 407 | 363 | 360 | 14 |
| `PromisesTest` six times, five of them on 2 cores | 147 | 99 | 95 | 14 |
| `--fault-times` with four pauses of 7 s in 200 s, 2 cores | 177 | 33 | 33 | 39 |
| `--fault-times` with no fault, 2 cores shared with four busy loops | 201 | 0 | 0 | 54 |
| Eight gateway outages, 2 cores | 57 | 0 | 0 | 17 |

None broke the rule. The runs with `--fault-times` used a cluster on one machine.

To imitate a slow machine, two runs on 2 cores paused a worker 42 times in all, for 2 to 5 s, without telling the check. Of 338
counted statements 20 had repeats, and each of those still sent requests 4.2 s after it began. One was reported though it kept
the promise: 36 embedding inputs were asked again, against a slack of 32. Both earlier rules report it too. We left it, since
excusing it would blind the check to needless repeats in every long statement.

We expected the second change to excuse far fewer, and it did not. Faults come 2 to 8 s apart and each counts for 5 s more, so
they cover most of a full run: 172 of its 360 excuses come from those 5 s alone. Only longer gaps between faults would change that
safely. The excuse is seldom used, though: 3 of the 407 statements had any repeat, and all kept within n + W x B with their repeats
included.

## Three defects that clean runs had missed

At 2ef1a84 two runs of four failed, although the code at fault had not changed since runs that passed.

| what happened | cause | change |
|---|---|---|
| A request arrived 4.79 s after its client hung up, as all nodes woke from a pause | Probably a worker that froze between its lease check and its write, with up to 8 requests gathered. Freezing all nodes and waking only the workers let 1 to 7 out in 3 trials of 12 | A write that comes over 400 ms after the check asks again, and resets the connection if a lease has run out |
| Found while looking for that: a coordinator frozen for 3 s let out 83 and 85 requests in 2 trials of 14 | On waking it answered queued renewals before it read the closed socket | After a stall of 1 s it renews nothing for 500 ms |
| Two coordinators of three exited after a power loss on all machines | MinIO reported healthy, but answered some writes with 503 for 10 s more, and the racing check took that as final | The check tries again for 60 s |

Resetting on the delay alone would have been simpler. But a cold JVM can take 400 ms over its first request, and a reset
costs every open request of an HTTP/2 connection. A freeze between the second check and the system call remains.

Afterwards the same four seeds passed. The frozen coordinator let nothing out in 40 trials, and the frozen workers one request in 40.
