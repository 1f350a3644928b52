# Collecting files without trusting a clock

Failed writes leave files that no table holds, and so does every write that has not committed yet. They look the same.

Iceberg's usual answer is age: delete what is unreferenced and older than some days. It was not built here, because a
committer that is paused for longer wakes up and commits a table whose files are gone, and a collector with a wrong
clock does the same harm at once. A lease for each write would close that gap, at a further store write for each INSERT.

Instead, a file's name starts with the catalog version on which its transaction began. The collector first commits a
*horizon*, a version, to the catalog, and every commit checks that it began at or after the horizon. A file that is
named before the horizon, and that no version since then holds, can never be needed again. Time only chooses how far
the horizon moves, so a wrong clock fails statements and loses no committed row. `CollectorTest` has the paused
committer, and a collector a year ahead.

Jobs keep their tables with a catalog key. Statements do not write one each: every coordinator publishes its oldest
open version whenever it collects, and that pin lapses after a day without renewal.

Each metadata file keeps only its current snapshot. Older ones are reachable through older catalog versions, so there is
one notion of expiry instead of two, and metadata does not grow with the number of commits. Other engines get no time
travel or incremental reads from us for it.

A sweep lists every table file and reads each log entry since the horizon. It has not been measured on a large store.

## Whose files, and whose pins

The collector deleted a PyIceberg table under `tables/`, reading `00000-0-...` as version 0. A list of our folders in the
catalog would miss those of a CREATE that was rolled back, and registering each first would cost a commit. So a new folder
starts with the store's id, and older ones are adopted when the catalog is seen to name them.

One forgotten job held the horizon, and with it every table's garbage and the whole log. A pin now names the job's tables,
and the horizon passes it. What the job wrote is recognised by the version in its files' names, which is the pinned one. A
job id in the names was planned, and turned out to add nothing.

`VACUUM ... RETAIN` gives one table a later horizon, and the same sweep and the same check at the commit do the rest.
Coordinators' pins are too stale for it, as they are renewed every half hour, so a collection also asks each coordinator.

An entry's age was the store's timestamp. A test cannot move that with the nodes' clock, and the writer's clock alone would
let one slow node make everything look old. An entry is old when both say so.
