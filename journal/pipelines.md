# Pipelines

## The problem

An independent tester (a model) scheduled a load, an enrichment, a total and an export as four jobs. One truncated JSON file
failed every load and kept out the good files after it. The other three jobs committed stale figures, and nobody was told.
[The manual](../docs/guide/pipelines.md) has what was built.

## What starts a step

| option | why not, or why |
|---|---|
| The commit of a run writes a token for each follower | A commit would grow with its followers, up to 999 keys, and three paths commit a job (the store, a lake, a file). Not built, but it is the plain model that the simulation compares with |
| A counter of commits for each schedule | It cannot tell that the latest run has failed since. Not built |
| The follower remembers the query id of the last run that it followed | Chosen. A commit writes nothing new. Whether a step is due is a function of one catalog, and the entry that starts a run also moves these ids |

The leader looks at the catalog that it already has, ten times a second if that has changed, so waiting steps cost the store nothing
(`PipelineOrderTest`). A start is decided three times: in the cached catalog, on the run's own snapshot, and in its commit.

The first wording was "each job that it names has committed since its own last run". Two cases on paper showed that to be too little:

- `export AFTER enrich, totals`. If `totals` fails on Monday and `enrich` on Tuesday, both have committed since, and the export would
  join Monday's labels with Tuesday's totals. So each job's *latest* run must have committed.
- "Nothing upstream is running" starves a follower whose first step runs without gaps, and lets a step slip in between a commit and the start
  that this commit is about to cause. Letting the lower step always go first cures the one, but leaves `export AFTER load, enrich` a night behind for good.
  Letting the upper one always go first starves the third step of a chain. So at first the step that had been ready longer went first.

That [still starved steps](bugs/fixed/Z6202-last-step-starves.md) below runs that leave no gap. The other options were weighed on paper:

| option | why not, or why |
|---|---|
| Date readiness from the first commit that was not followed, or let the step that began longest ago go first | After a pause or a failure, an export goes first with last night's figures. Below two slow steps that overlap, it is never ready at all |
| Hold a tick or a sibling until the step has run, as Snowflake does for the whole graph | One stuck step would stop the loads |
| A step waits for all above it, but lets each start ahead of it only once | Chosen. Nothing above is held, and no clock is compared. Each start notes itself in the steps that it passes. Once those runs have ended, the step starts on the last commits, even if later runs are under way |

A tick still waits for the followers that can start.

Measured once, on a local store with two coordinators and a worker on six shared cores, with 991 schedules, from one run's `ended_at` to the next one's `submitted_at`:

| graph | median | longest |
|---|---|---|
| a chain of 40 steps | 0.07 s | 0.08 s |
| 950 steps after one job | 10.2 s | 20.2 s |

So the target of 2 s is missed once about 100 steps of one user are due together. Each start plans its statement, stores a bookmark and commits, four at a time for a user,
while the runs that have started use the same cores. A profile showed the thread that writes the log merging the appends of those runs, behind which each start's commit waits.

The commit "Start the runs that are due together in one commit" tried to cure that, and was removed. Here 950 steps each insert a row into one table, on eight cores of a machine whose load varied from 30 to 150:

| design | last start | last commit |
|---|---|---|
| a commit for each start (kept) | 27 and 29 s | 29 and 30 s |
| check all, then start them in one commit | about 2 s | 104 to 135 s, since each run read all 950 bookmarks of the shared snapshot |
| and one read of those bookmarks for all | 1.5 s | 26 s once. The next time, 791 steps were still running after 60 s, merging their appends again and again |
| and at most four commits at once on the same tables | 7 s, at a load of 150 | over 50 s, which that load leaves inconclusive |

So the target for starts can be met, but first the commits of many jobs on one table must be made cheap. Steps that write different tables were not measured.

An independent tester (a model) found that `RUN JOB` on one side of a diamond leaves the last step as it was, without a word. Counting the other side's old commit would break the rule
that a step has news from each job, so it warns instead.

## Notices

A notice enters the catalog in the commit that it tells of, and leaves once a receiver has answered 2xx. Its id is a hash of the run and the event, so two leaders
make the same one. No commit marks `late` or `stuck`, so the leader looks for those. It sends them before it has saved them, since a silent store is a likely
reason to be stuck. A run's commit checks its own deadline once more, for the case that no leader saw it pass.

A schedule that fails each minute would add 10,000 notices in a week's outage of its receiver, and 1,000 such would fill the catalog. So a notifier keeps 1,000.

At first each notice needed its owner's `USAGE`. The same tester showed that this silenced the failures that follow `REASSIGN OWNED`, so a job that was handed on keeps its notifiers.

## Quarantine

| option | why not, or why |
|---|---|
| Let a worker's scan fail, and run the statement again without that file | Each bad file costs a new start, with its model calls, and the file has already shaped columns and types. Not built |
| Hold back each file's rows until its end | A file is read in ranges by several workers, and may be larger than memory. Not built |
| Read each new file to its end first, for its syntax alone | Chosen. The load that follows is the ordinary one, over fewer files, so it needs no new proof that it loses no row |

The price is a second read of each new file, on the coordinator, while the statement is bound. That suits a night's delivery, and not a backlog of terabytes. Sharing it among
the workers would need a query before the binding.

22P04 covers both broken files and doubts that an option settles, and 58030 both a cut-off gzip stream and a full temporary disk. So the readers mark what is the file's own fault with a type,
`MalformedFile`, and nothing else quarantines. A fault must also show in a second read. A wrong `delimiter` or `encoding` cannot be told from damage, so a quarantine remembers such options, and ends when they change.

A CSV that is cut within its header is well formed, and its half name looked like a renamed column, which failed the load. An empty export can also be a header without a line break.
So such a file is quarantined unless earlier loads had its last column. A cut exactly at the end of a name still loads, with no rows.

A quarantine notes which version the table had loaded, and holds only while that is so. It therefore needs no conflict with a racing load of the mended file.

## How it is checked

`PipelineSimulationTest` runs random graphs on two real coordinators. It holds a start between its check and its commit, meanwhile changes the graph or lets the other
coordinator overtake it, and sometimes crashes it. Each start in the log is compared with the model. `-Dseeds=100` runs more.
Of seven planted mistakes, it first missed the three in the checks of a start's commit, since random actions seldom leave a held step due. It now outdates such starts on purpose, and catches all seven.
On real processes, a graph of 25 steps ran 8 times, each with a `kill -9` at a random moment: 5 of one coordinator, and 3 of all nodes. Every step ran once each time, and saw the one before it.

`QuarantineTest` cuts files off and flips their bits, in each format and packing, and expects a quarantine exactly when a plain read of that file fails. It found that
the xz decoder reports damage from `available()`, which had passed for a fault of the node.
Of 148 runs over variants of a CSV and two JSON files, as people and spreadsheets save them, 119 loaded alike with and without the option, 18 failed alike, and 11 that fail without it were quarantined.
