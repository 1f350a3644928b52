# Stored answers without listings

## The problem

A relay before MinIO counted what 24 workers asked of it (27c4eb4b, one run on a busy machine). After 12 owners became 24, stored answers made 62,640 requests in under six minutes, 14,345 of them listings, and one query waited 120 s. Three things met:

- Every merge wrote a run for each owner, and every owner then listed the folder until two listings agreed. While 24 workers write, they seldom do.
- A merge deleted its inputs at once, so a load that met one began again, with more listings.
- Each owner uploaded a segment a second for each model, however few answers it had.

The manifest named a segment only once its series was finished, so a lost one went unnoticed for ten minutes ([Z5200](bugs/fixed/Z5200-unrecorded-answers-are-not-missed.md)).

## The design

[The manual](../docs/internals/answer-store.md#the-manifest) has the protocol. The first plan differed from it in these ways.

| first plan | what was built | why |
|---|---|---|
| Each buyer uploads a segment a second, and joins its parts | The manifest's writer uploads one for all | 80 owners would keep 800 parts in the manifest, and make 80 uploads a second. The joining is deleted. Buyers send on the full second, so that one round has them all and an answer still reaches the store in about a second |
| A pooled segment is sorted by shard | Each buyer's shards lie together | An owner's shards are scattered, so each of 24 restarted owners would have read the whole file. A merge now sorts a segment on the heap, and keeps it in a scratch file |
| A merge writes 16 runs | One, or four if it is over 2 GB | Each of 80 owners would open 9 of the 16, every 16 s. Large runs still divide, so that an owner opens few directories of others' shards |
| Owners install new runs every 5 s, and forget the segments | They note the runs, and leave them unopened | A hit on the owner's own disk would have read the run's page to see whether that is newer, 16 s after it was bought |
| Every load searches all runs again | The manifest keeps each shard's last buyer, and when another last added to it | Any change of members, even a coordinator's loss, makes each owner load three times. That sent a job's replay to the store for answers on the owner's own disk. In the run of 80 below, this alone took the reads from 1,660 to 98 |
| Directories stay on the heap | Large ones are mapped from a scratch file | Runs are no longer one owner's, so an owner opens most directories: about 200 MB of heap at 1.2 billion answers, by calculation |
| A claim's release names a version | It does not | A load always reads the manifest afresh, and a claim ends only after its answers are named |
| Versions get a folder of their own | They stay where they were | Their leading zero already lets a listing leave out the runs. Erasure, backups and old versions needed no change |
| An addition is checked with a HEAD once removals are forgotten | It carries the count of removals from before its file was made | A busy manifest always has forgotten some, so each upload would have cost a HEAD |

## What the simulation found

`ManifestSimulationTest` found two mistakes in the first code. Both named a deleted file, which fails look-ups.

- A version forgot old removals before it took up a repeated change, which then added a removed file again.
- A sweep that stalled added a file that was removed before its listing, and deleted and forgotten during the stall.

Six of eight planted mistakes were caught within 30 seeds, those two among them. The default is 20 seeds, and 200 pass. It missed a rebuilt manifest that is not checked against a second listing,
and a removal that is forgotten before its file is deleted, whose run was stopped after ten minutes. Listings in two pages were added afterwards, and those two were not planted again. `OwnersViewTest` caught five of five, and passes 400 seeds.

One mistake was found by reading. The first code took one 404 for a missing file, where MinIO gives false ones. The old listings had hidden that. A file is now missing only after the store's usual patience.

## Measurements

**Owners double.** `bench store-requests --sizes 24 --rows 80000 --behavior tail_share=0 --owner-change 16 --seconds 25`, on 32 cores, alternately at 9f92be17 and at that commit with this work alone.
The host was busy in the first three of the six runs. The counts of three runs were lost, since other output displaced them.

| | before | after |
|---|---|---|
| Longest query of stored answers, s | 3.44, 3.33, 1.98 | 2.51, 3.01, 2.37 |
| Median query, s | 0.30, 0.15 | 0.10 |
| All requests | 32,204, 43,082 | 16,716 |
| Reads of answers | 29,651, 39,996 | 14,189 |
| Uploads and manifests | 559, 640 | 201 |
| Listings | 361, 359 | 77 |

So this step shows fewer requests, but **not the wait of 120 s**, before or after. That took a MinIO of four nodes on three cores, and the step has one node with cores to spare. The longest waits do not differ.
Since then a gateway gets far fewer owners, so 24 of them need `--quota 96000`.

**80 buyers.** 80 answer stores in one process added 60,000 answers of 94 bytes a second for a minute, on a store in memory that took 30 ms for each request. These are two runs on a busy machine.

| | |
|---|---|
| Uploads; versions of the manifest | 60 and 60; 63 and 61, where each worker made an upload a second before |
| The writer's work for a round, without the network | 26 to 28 ms of CPU |
| The age of a worker's oldest unnamed answer: p99; worst | 1.2 and 1.5 s; 1.3 and 2.2 s |

**1.2 billion answers.** `RunsTest` applies the policy to imagined files. The manifest had at most 157 files, in under 32 kB, and each answer was written into runs 5.2 times.

## A collapse on 80 workers

At 2b32fb5e, with the first version of this design, a night on 104 machines never recovered from the loss of one owner. The job replayed millions of rows. A new owner made over 60,000 reads of 35 kB, with 1,568 threads fetching pages and 4,504 waiting to load.
No test here had replayed a job against runs on a slow store. There were five causes.

| cause | change |
|---|---|
| Every load made an owner search the runs and forget its own answers | The manifest's buyers, above |
| A page took a request, and look-ups that wanted the same one each made it | They share one read of a stretch of 1 MB, once a quarter of its pages are wanted. In `RunsTest`, eight look-ups of the same 236 pages make 8 reads |
| A read for a peer went on after its reply had given up, without a bound | At most 16 are open |
| Each such reply made the asker load again, one load after another | Waiting loads share one pass |
| A small statement's look-up joined a job's batch, and waited for all of it | It has reads and places of its own |

One new worker looked up 100,000 of a run's 1.6 million answers on a store in memory 100 ms away, and 100 more a second later, twice on a busy machine.
The reads fell from 3,164 to 445, and the small look-up from 2.9 s to 0.4 and 0.8 s. That was with 56 reads at once, where there are now 32 stretches and 96 pages.

A read is still not dropped when its shard moves away.

## What it costs, and what is left

- One busy worker now makes three requests a second for each model, where it made one: the segment, the version, and the listing that confirms it.
- While the manifest's writer hangs, a buyer waits 2 s before it uploads by itself. So the loss of a buyer and its replica can then cost three seconds of answers.
- A new owner reads each segment that is not merged yet, and the index of each run in its shards. Those reads still grow with the owners, and do not go through the shared cache.
- A wiped owner of 40 million answers needs about 3,600 reads for 3,000 texts, by calculation. At 30 ms and 96 at once, those alone take 1.1 s, and a new JVM's first query 0.8 s. A directory now takes one read where it took two. Its target of 3 s is not shown: six runs on idle cores were cut off before they had stored the answers, and one on an overloaded machine, before that change, took 9.5 s. Widening the store's gate was a wrong guess, since answers do not pass it.
- [Z2027](bugs/Z2027-no-calls-after-one-of-80-workers-dies.md) and [Z2036](bugs/Z2036-slow-search-after-a-restart.md) fit the old listings, but neither was ever reproduced, so nothing shows that they have ended.
