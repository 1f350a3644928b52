# Which files count as loaded

`only_new` must record a file that gave a row, or its rows double. It must not record one that its path kept out, or they are lost. [The first design](later-loads.md) asked a query over the listing of the files,
and took every condition that the listing could not judge to pass. So its default was to record, and each tester found more shapes that lost files (Z3346, Z3185, Z3125).

## The rule

Each value of the bound statement is labelled with what it depends on (`Influences`), through every kind of node. A condition in which any new file's path has a say is a gate. With no gate, all files are recorded, and no query runs.
Otherwise a file stays new unless a query (`Trial`) shows one of three things:

1. It passes the gates, with the tests of content alone left out. If a gate mixes both, or meets another table by content, some row must really pass.
2. Or each of its rows fails such a gate wherever the file lies. Without this, a `MERGE` would keep an unchanged file, and later write its old values over newer ones.
3. Or later files supersede it.

A trial reads only the listing while that is enough. If a gate needs a window, an aggregate, a set operation, a recursion or an outer value, the statement is run as written up to that node, with each row's files beside it (`Trail`).
A trial that needs a model runs after the write, on its stored answers. One that could disagree with the write may leave out no file, or the load fails.

Some tests use a path and are still about rows: `row_number() = 1` in a partition, a comparison with the target's matching row, and whatever else the target or a model says of a row.
The last holds unless its condition also tests the file's *time*, by a date or by an order such as `<`. A file waits for its time, but its kind never changes.

**Superseded files.** If a repeat would let in more files, the first of them is tried beside only those loaded files that are no earlier. If it then passes, it waited for earlier ones, and the loads go forwards through a backlog,
as they would have had the files come one by one. Otherwise the repeat would go back, and the files that lost are recorded. "Earlier" goes by what the statement ranks: a folder's column, or the number or date that it reads out of a name.
Sorting the paths is wrong for `f9` and `f10` in one direction, and sorting their numbers in the other.

**Several readings.** A file is recorded if a reading that gives rows lets it in. One that gives the written row nothing is only consulted.
One that adds values to another's rows records its files too, but for those that the other keeps out only until their time (`Readings`).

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

- A plain condition on a path costs one query over the listing, as before. One that needs content reads the new files once more, or up to three times if it mixes both. Finding superseded files repeats that twice, on fewer files.
- More files stay new: those that are only consulted, such as a file of cancellations under `NOT EXISTS`, which then holds for later loads too; those with no row under `day < 3 OR urgent`; and those whose rows are all rejected below a window that is a gate.
- A later file of nothing but duplicates, under `day = min(day) OVER (PARTITION BY id)`, now loads in the next run. It cannot be told from a backlog for each tenant.
- A file is loaded whole or not at all. One urgent row records it, and its other rows are then rejected for good.
