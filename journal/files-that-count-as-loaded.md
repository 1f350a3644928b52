# Which files count as loaded

Superseded by [which files a load takes](which-files-load.md), which replaced this inference and its classes with declared rules.

`only_new` must record a file that gave a row, or its rows double. It must not record one that its path kept out, or they are lost. [The first design](later-loads.md) asked a query over the listing of the files,
and took every condition that the listing could not judge to pass. So its default was to record, and each tester found more shapes that lost files (Z3346, Z3185, Z3125).

## The rule

Each value of the bound statement is labelled with what it depends on (`Influences`), through every kind of node. A condition in which any new file's path has a say is a gate. With no gate, all files are recorded, and no query runs.
Otherwise a file stays new unless a query (`Trial`) shows one of three things:

1. It passes the gates, with the tests of content alone left out. If a gate mixes both, or meets another table by content, some row must really pass.
2. Or each of its rows fails such a gate wherever the file lies. Without this, a `MERGE` would keep an unchanged file, and later write its old values over newer ones.
3. Or other new files supersede it.

Where the same text can mean that a file waits or that it is used up, the load fails with 0A000, and says how to write each (`Doubt`). It fails only once it meets such a file, so a statement that is right for its files goes on.

A trial reads only the listing while that is enough. If a gate needs a window, an aggregate, a set operation, a recursion or an outer value, the statement is run as written up to that node, with each row's files beside it (`Trail`).
A trial that needs a model runs after the write, on its stored answers. One that could disagree with the write may leave out no file, or the load fails.

Some tests use a path and are still about rows: `row_number() = 1` in a partition, a comparison with the target's matching row, and whatever else the target or a model says of a row.
The last holds unless its condition also has a test that the file *waits* for: of its date or order, or of its path against the clock, a table or a subquery. Any other comparison with constants tests its *kind*, which never changes ([Z4303](bugs/fixed/Z4303-constant-in-one-clause.md)).

**Superseded files.** If a repeat would let in more files, the statement's *picks* say what becomes of them (`Picks`). A pick is a `min`, a `max`, the first key of an order, or a comparison with a rival under `ALL` or `NOT EXISTS`, on the new files.
It seeks the least or the greatest of a column, through any arithmetic that keeps or reverses the order (`Trends`).

| the picks | the files that lose |
|---|---|
| all seek the least file | stay new, as a backlog |
| all seek the greatest, or a preferred kind | are recorded, if repeats would load them |
| only choose rows by their own values, or each key's last copy | the same |
| only choose each key's first file | stay new if the statement reads its target; are recorded if they only repeat loaded rows; fail the load otherwise |
| disagree, or have no direction | fail the load |

We first found the direction by experiment: put the files in order by what is ranked, and see whether the next one waits for earlier ones. Content had no such order, and a tie-breaker turned it round (Z3505, Z3820 to Z3824).
We also took all files up to the latest loser for superseded. Running the repeats is exact. 25 cases of `PickedLoadsTest` failed under the old rules.

**Several readings.** A file is recorded if a reading that gives rows lets it in. One that gives the written row nothing is only consulted.
One that adds values to another's rows records its files too, but for those that the other keeps out only until their time (`Readings`). If a table keeps them out, they may wait for ever and be added in every run, so the load fails.

**A wrong guess.** We first took it to be always safe to leave a file new. A tester showed in 25 minutes that it is not: such a file is summed again, or deletes a newer row (Z3620 to Z3627).
The generated test had asked only that nothing be lost or doubled where days wait. That is why time and kind are told apart, which is a judgement of what the statement means.

## Options

| option | fault |
|---|---|
| record just the files that gave a row | a rejected file is read for ever, stalls a load of the oldest day, and can bring back old values |
| refuse whatever the listing cannot judge | takes away `day = max(day) OVER ()`, which is right |
| carry each row's file through the write itself | exact for random answers too (Z3500), but gives only the first proof, and changes the plans of unfinished jobs |
| **trials beside the write** | may read the files again |

Only the last was built. `ComposedLoadsTest` puts 41 gates among 17 other operators and three kinds of write.

## Cost

- A plain condition on a path costs one query over the listing, as before. One that needs content reads the new files once more, or up to three times if it mixes both. Finding superseded files takes a query or more for each old snapshot, on about four snapshots at a time.
  With 500 snapshots of one row, a first load took 14 s by their folders and 12 s by their content, in one run each on an overloaded machine.
- More files stay new: those that are only consulted, such as a file of cancellations under `NOT EXISTS`, which then holds for later loads too; those with no row under `day < 3 OR urgent`; and those whose rows are all rejected below a window that is a gate.
- The greatest always supersedes, so `ORDER BY priority DESC LIMIT 1` is no queue. It is written just as the newest snapshot is ([Z4301](bugs/fixed/Z4301-queue-by-priority-loses-files.md)).
  With a later ascending key other than `filename`, it may be either, so the load fails unless the first key is a time, by its type or its name, or comes from `filename`.
- A file is loaded whole or not at all. One urgent row records it, and its other rows are then rejected for good.
