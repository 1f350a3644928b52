# Which files a load takes

`only_new` must record a file whose rows it has dealt with, or they double. It must not record one that was meant to wait, or they are lost.
[The design before this one](files-that-count-as-loaded.md) inferred which was meant from the whole plan, in 2,319 lines. Testers kept finding statements that it misjudged, and for some no judgement exists:
a queue by `priority` is written just like the newest `version` (Z4301), and `batch <> 'open'` just like `op <> 'update'` (Z4303). It also took for granted that a row which fails a join is rejected for good, and so lost the order of a customer who came later (Z5220).

## The rule

The place of a condition declares its meaning. A conjunct of the `WHERE` at the call that uses only the path chooses files. It runs once, on the listing, and is then taken out of the write, which scans just the chosen files. All of those are recorded.
So the write and the record cannot disagree, whatever a clock or a subquery would say a moment later (Z5000).

Every other way to drop a row is judged by what it depends on. `Spine` finds the nodes between the call and the write, and `RowDrops` follows them upwards, labelling each value (`Dependence`).
`LoadPlan` then refuses a drop that depends on the path, and without `may_drop_rows` one that depends on a table, the clock, other new rows or chance. Dropping a duplicate, or a row that the target has, depends only on its key.

A job keeps its choice with its pieces. If it loses a race for its target, it keeps only those chosen files that still pass on the later target. It takes no further file, since no real snapshot chose that.

## Options

| option | fault |
|---|---|
| go on inferring, and refuse more doubts | Each round of tests found new shapes. A refusal that depends on which files are present strikes a schedule months later |
| refuse `WHERE` altogether, and choose by pattern alone | Takes away `day < current_date` and upserts, which are the ordinary loads |
| let a condition choose files from any place to which it could be pushed down | The meaning would depend on the optimizer's reach. `WHERE day < 3` above a `DISTINCT ON` cannot be pushed, and would mean something else |
| bind the statement again over the chosen files | A folder's type is guessed from the names present, so the second binding could differ from the one that chose, or lack the column |
| **a fixed place, and an option for the rest** | Refuses statements that were right |

Only the last was built.

## What it refuses

We ran the old tests unchanged against the new rules. Of the 230 cases of `ComposedLoadsTest`, `FilteredLoadsTest` and `PickedLoadsTest`, 11 passed as they were, 3 were known bugs, and the other 216 were refused with 0A000. None gave another table.
Most read the call through a `WITH` query twice, or tested a folder above it. They had been written to defeat the inference, so that share says little about real loads. All of `OnlyNewTest` passed unchanged.

`LoadOracleTest` generates statements, arrivals, jobs and transactions. It compares each load with a plain read of the files that its conditions pass, and again after the other tables are filled and the clock has moved on.
With the refusal of joins taken out of both the engine and the generator, that second comparison alone failed 11 of its 24 seeds.

## What the first draft of the rules missed

- **`'today'` is the clock.** The binder folds it to a constant, which would pass for an immutable test. In a load it now stays a cast.
- **A duplicate's key can depend on a table.** After a `LEFT JOIN`, `DISTINCT ON (c.id)` collapses all orders whose customers are late. Such a key needs the option.
- **A stale `now()` need not drop a row to do harm.** `min(v) FILTER (WHERE since <= now())` or a `LEFT JOIN` on `valid_from <= now()` stores NULL for a file that came after `BEGIN`. 0.5.0 caught most of these by the file's time. They must now come first in their transaction, with or without the option.
- **`NOT IN` is no `NOT EXISTS`.** We first allowed it against the target. An independent tester (a model) showed that one NULL key there drops every later row. The same tester lost a folder's rows through an aggregate's `FILTER`,
  which now counts as a condition if no other aggregate takes the row.
- **A feed that begins to wrap its rows** would fail for ever on its older files once `records` is added. `on_change => 'skip'` passes over files that were read whole, but never over one of which another array was read.

## Cost

- A load with a condition on paths runs one query over the listing. It never reads its new files twice, as the old trials could. A pick by a subquery on the path reads the files that the subquery needs, loaded ones included.
- Only new files show which columns are folders, so a statement is checked only once it finds one, apart from the number and place of its calls.
- A `MERGE` over folders named `op=delete` is refused if a clause can pass over a row by that name. It needs a statement for each kind, or a staging table.
