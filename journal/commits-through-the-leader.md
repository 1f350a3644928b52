# Commits through the leader

## The problem

Coordinators raced for the log's next number, and each wrote its own snapshot of a table. With the store 200 ms away, ten writers on three coordinators made 1.4 commits a second, and 34 of 59 entries lost their race.
Each try took seven round trips, and each read of the catalog two. On 64 machines a commit came every 2 to 22 s.

## Options

Only the last was built. [The store's page](../docs/internals/store.md#through-the-leader) has its steps.

| Option | Why not |
|---|---|
| A consensus service, or PostgreSQL, for the catalog | A commit must survive the wiping of every node, so it must reach the store anyway |
| The leader answers reads from memory, under a lease or with a majority | A lease fails on a suspended machine. A majority stops the last survivor, which cannot tell a cut from being alone |
| Send commits as data, with the versions that they read | Commits are functions, at over 50 places, and check far more than versions |
| Put small inserts' rows, and the audit, in the log | Other engines would read old data, and a record would cost three round trips where its own PUT costs one |
| **The leader calls each commit's coordinator back, and writes one entry for all** | Chosen. Put-if-absent stays the only fence, so nothing has to be agreed about who leads |

## What each part saves

These are round trips, which `CommitSimulationTest` asserts or a relay's log showed. The parts were not timed one by one.

| Part | Before | After |
|---|---|---|
| A read asks for both heads and the next entry together | 2 | 1 |
| An Execute that came with its Parse uses that one's read | 2 reads | 1 |
| A commit starts from the cached version, since winning proves that it was the newest | 2 | 0 |
| The heads are read beside the entry's PUT | 4 for the entry and the heads | 3 |
| Metadata files travel with the entry | up to 3 for each other coordinator | 0 |
| The GETs beside an entry serve the waiting reads | an insert under a feed misses two entries: 12 | it misses one: 8 |

Versions of the catalog now share their unchanged keys, in a persistent tree. Each change used to copy them all, several times.
Jobs' progress and usage stayed in the log: they ride in entries that are written anyway.

## Measurements

[The benchmarks' page](../docs/internals/storage-benchmarks.md#commits-on-a-distant-store) has the runs beside 0.5.0. Fifty writers reach 45 commits a second, four times as many, and miss the target of 50.
At 200 ms, 0.5.0's runs did not end in the 95 s that they were given, so the comparison is with the 7 s above, from another rig. That limit also cut off the final check of rows in two of the three new runs.

With the leader killed (`--kill-leader`, ten writers, 20 ms), the longest insert took 4.1 s, and 9.9 s in 0.5.0. That is one run each, from cold, on cores that other work had overloaded.
On a MinIO of four nodes, 200 writers beside 1,000 readers made 179 commits a second with a p99 of 1.9 s, and 0.5.0 made 135 with 3.0 s. The target is 200.
That is one run each of `--store-nodes 4 --round-trip-millis 0 --writers 200 --readers 1000 --seconds 25`, with everything on eight shared cores.

`bench faults --network --minio` and four profiles of the history check passed with new seeds, once each, before the next section's changes. After them, the history check on MinIO passed again, as did 100 seeds of the simulation.
`bench cut-writes` ran with 8 kills and no exports, and lost no row.

## On 104 machines: going round a slow leader made it slower

The first version gave up on a leader after 12 round trips. On a busy MinIO of 16 machines, followers did so 56 times in one night, and after the leader's death two commits failed after a minute.
The likely cause is [the locks](commits-before-reads.md): a write that meets a read of its key sleeps. A slow write sent the followers to the store, where their reads kept its key locked for longer. A read in one round trip also leaves no key at rest.

Four changes were made together:

- A follower goes on waiting while the leader shows that it reaches the store, by reading a key that nobody writes.
- Reads yield for the whole of a slow write, and not half, with one shared read for each hold.
- The leader does not read the next entry's key while it is about to write it.
- Settling a lost coordinator's commit joins the leader's next entry. It used to race that from within the same process.

The simulation's store then got such locks, with 90 readers, nine writers and a lost leader. Over four seeds, a commit's median fell from 0.79–0.90 s to 0.43–0.44 s, and the longest from 14.6 s to 7.0 s. A read's median fell from 0.30–0.37 s to 0.19–0.20 s.
It did not show the minute's stall before the changes, so it does not prove that one cured.

## Decided while building

- **A deputy.** The design had coordinators race while the leader is silent. But any coordinator can lead, so they all turn to the first other one by name, and no election is awaited.
- **One offer gets one proposal.** Retries are new offers. So a late or reordered call can never replace an open proposal.
- **A commit's function runs on the thread that offered it.** At first it ran on the handler's. That was allowed, but rare before, so a function that takes a lock which its caller holds would have begun to hang.
- **Turns stayed.** A coordinator that is cut off from a busy leader never wins a race without them: with no pauses, the simulation's could not commit in a minute. The leader now pauses after 32 entries, and after two only beside a rival.
- **An append that relies on another table's rows is not grouped,** since it would not see the appends to that table in the same entry.
- **Reads of a directory stay direct,** as they are quicker than a message.

## The simulation

The catalog's code blocks, so the simulation gives its virtual threads a scheduler of its own, and runs one at a time on a simulated clock. A seed replays exactly.
It has three coordinators and a tool, lost and late replies, torn objects, false 404s, heads that vanish or go back, full stores, pauses with and without the clock, one-way cuts, quarrels over who leads, and restarts.

It found two bugs before any other test did:

- A refusal that was made on the cached catalog was reported when its entry then failed. Now the failure is.
- After 08007, a read could miss the commit, which then showed. That is [Z5390](bugs/fixed/Z5390-commit-in-doubt-shows-late.md).

Seventeen mistakes were planted in the first version. Twenty or thirty seeds caught ten, such as a read from memory, a proposal forgotten at a timeout, and an unknown outcome taken for a failure. The run with a cut-off coordinator caught the removal of turns.
Staged runs catch the other six, four of which the seeds had missed: no second GET of `head`, a read of one head alone, an acknowledgment after the first swap, a read that joins GETs which were already sent,
a refusal on a read that began before the commit joined its offer, and a leader that does not settle.

## What stands in the way

An insert needs a read, its file, a snapshot, the entry and two heads, one after another: six round trips. Under a feed it also waits for the entry that is being written, which makes eight.
An `UPDATE` or a merge rebases inside the entry, and adds one for everybody. Eight would give 50 writers 62 commits a second at 100 ms. The median insert takes ten, and the other two have not been traced.

- Writing the next snapshot during the previous entry's swaps would make an entry every three round trips. It was not built: reads could then use only the GETs beside an entry, and by count an insert would take nine.
- The file's upload could start beside the read, which saves one when idle and none under a feed. It was not built.
- The second head costs one, and is what [a distributed MinIO needs](two-heads.md).

## Waiting for the last entry's writers: built, and taken out

A log of the leader's rounds, with 50 writers at 100 ms, explained the ten round trips. Entries of 49 appends and of one took turns, and each took 450 ms. The 49 need over two round trips to come again, so they always missed the entry that the one had begun.
The rest was updates that rebase inside an entry, and a snapshot that took two or three more round trips about every 4 s, for a reason that was not found.

The commit "Let an entry wait for the writers of the last one" holds an entry for up to four round trips, until most of the last one's writers are back, and backs off if they do not come. Its revert follows it.
Waiting alone gained nothing in the simulation, since the writers' reads came in two waves. With reads held for another quarter of a round trip, its feed made 26% more commits, and clients that never come again waited as long as before.

These are three runs of each in turn, with all three rows side by side on one idle machine of 32 cores. The second column's runs had `bench answers` beside them too, on four other cores.

| `bench commits` | without | with |
|---|---|---|
| 50 writers, 100 ms, on 8 cores: commits a second | 37.3, 38.7, 40.9 | 46.9, 49.7, 42.7 |
| Their p99 | 2.0, 1.7, 2.0 s | 2.0, 2.4, 2.2 s |
| 200 writers and 1,000 readers, a near MinIO of four nodes, on 16 cores | 325, 351, 339 | 299, 299, 309 |
| Ten writers, 20 ms, on 4 cores: the longest insert when the leader is killed | 2.3, 1.9, 2.2 s | 3.1, 3.2, 3.2 s |

It won one row of four, and met the target in none of these runs, though one run on a shared machine made 56.5. It could be tried again for stores over 50 ms away alone.
