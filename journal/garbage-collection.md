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

Jobs hold the horizon back with a catalog key. Statements do not write one each: every coordinator publishes its oldest
open version whenever it collects, and that pin lapses after a day without renewal.

Each metadata file keeps only its current snapshot. Older ones are reachable through older catalog versions, so there is
one notion of expiry instead of two, and metadata does not grow with the number of commits. Other engines get no time
travel or incremental reads from us for it.

A sweep lists every table file and reads each log entry since the horizon. It has not been measured on a large store.
