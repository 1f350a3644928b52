# What an idle cluster asks of the store

**Problem.** Three idle coordinators and four workers made 47.3 requests a second, counted at a relay in front of MinIO. Of those, 42.5 read the catalog: each coordinator read it every 300 ms for its jobs, and again
every second for revocations. Each node also probed the store every 3 s, which would be 28 more with 80 workers.

| Option | Judgement |
|---|---|
| Poll less often | It slows a takeover and a revocation by as much |
| Rely on the leader to push each entry | A push can be lost, and tools commit without the leader, so it needs a fallback anyway |
| **Ask the other coordinators for their versions, and read only if one is ahead or silent** | The same 300 ms as before, for two small messages. `CatalogWatch` |

The leader still reads every second, for the quotas, and so passes on what a tool has committed. A coordinator that holds a job still reads every 300 ms, since its cancel may come from one that it cannot reach. That is one loop, however many jobs
it holds. One with any statement running reads every second, because statements ask how long the store has been silent.

Workers now share about one probe a second. The price is that an idle worker's `/ready` notices a lost store later, by up to as many seconds as there are workers. A worker whose own requests hang probes at once, and coordinators probe as before.

| Requests in an idle second, 3 coordinators and 4 workers, one run of 30 s each | Before | After |
|---|---|---|
| The catalog | 42.5 | 4.0 |
| The leader's ledger | 2.0 | 2.0 |
| Probes | 2.3 | 1.7 |
| All | 47.3 | 8.0 |

With 20 workers it was 8.2, of which the workers made 1.0. Eighty were not run.

**What remains** is the leader's own: a ledger and its floor, and three reads of the catalog. Takeovers are timed by the first, and the second is how anyone learns of a tool's commit.

**Progress and usage stay in the log.** Each coordinator commits them at most once in 5 s, whatever the number of jobs. With three, that is 1.2 commits a second beside the 50 that a feed may make.

## Jobs that stopped while the store was silent

A holder that could not read the catalog went on only while no coordinator knew a newer version. Under a feed, the last commit before the silence often reaches only its own writer. Nobody could then catch up, and the calls stopped for the whole outage.

We first failed to reproduce it: with MinIO a millisecond away, 7 of 7 silences passed, since a commit was seldom half done. With 30 ms added, 3 of 12 stopped the job (12 s of silence, ten writers, 5,000 calls a second).

Now the holder fetches the difference from whoever is ahead, as revocations already did, and applies that version's revocations and cancels. The jobs that it leaves alone go on. Then none of 12 silences stopped the job.
A coordinator that does not answer still pauses them, since it may have committed a cancel.

## A login in one round trip

A login read the catalog, checked the password, and then stored its record. SCRAM sends the salt before the proof, so the check cannot simply wait for a read that runs beside it.

| Option | Judgement |
|---|---|
| Store "a login began" beside the read | After a crash nobody could tell whether it succeeded. Every client that only asks for the method would cost two writes |
| **Ask for the password in memory, if no other coordinator is ahead, and confirm it by the read** | The record's write starts at the proof. Nobody gets in on an old catalog |

If the guess is wrong, the client cannot be asked again, and gets 57P03. That takes a change of that user, in the last second, by a coordinator that is no member. A tool can change only `admin`, whose login therefore reads first.
Our first version compared whole verifiers. Decoys have random keys, so the error would have told which users exist.

A query's record already went beside its read, but only from its Execute. Now that an Execute shares its Parse's read, the query begins at that Parse (`EarlyStart`). If its Bind then fails, it is recorded as cancelled.

These are the medians and worst of twelve, with the store 200 ms away and three idle coordinators, on a busy machine. The second column also has reads through the leader, which made each read one trip instead of two. The login of `admin` shows that alone.

| Seconds | Before | After |
|---|---|---|
| A login | 0.93; 1.56 | 0.23; 0.63 |
| The login of `admin` | 0.90; 1.92 | 0.45; 0.76 |
| A cached look-up, as a simple query | 0.67; 1.12 | 0.26; 0.54 |
| The same with Parse and Execute | 1.48; 1.95 | 0.26; 0.51 |
