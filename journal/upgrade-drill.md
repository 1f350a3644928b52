# Upgrading three releases' stores

An independent tester (a model) tried 0.4.0 at 139a9525, once for each case: a store in a directory, a coordinator and two workers of 1 GB, and the fake model.

## Upgrades and restores

Each earlier release made a partitioned table of 363,637 rows, after an update, a delete and changes of columns. It added a view, a user with a grant, and answers of eight functions for 546 texts.
The two later ones also made a materialized view, a schedule and a backup, which 26a98fa lacks.

A job over 40,001 distinct texts was held near its middle by refusing every request, so that all its answers were stored. The new nodes then started beside the old ones, as [the manual](../docs/operate/upgrading.md) says.

| From | Answers that the job had | SQL was back after | Bought again after the upgrade | Bought after the restore |
|---|---|---|---|---|
| 26a98fa | 18,772 | 2.7 s | 0 | It has no backups |
| b6bea6cd | 18,235 | 3.6 s | 0 | 21,766, as many as the backup lacked |
| ab2ea7d3 | 18,595 | 3.9 s | 0 | 21,406, as many as the backup lacked |
| ab2ea7d3, stopped while calling | About 20,500 | 2.7 s | 43 | Not tried |

The 43 were probably under way at the SIGTERM, but were not traced.

After each upgrade and restore, every row was as before, the job's rows were right, and the eight functions made no call. With 50 new rows, a refresh and the schedule each bought 50 answers. Updates and deletes worked, and `verify` found no damage.

- In the three upgrades from format 2, the job took about a minute to finish. It took 21 s from format 1, and 16 s after a restore. The cause was not traced: the cores were shared, and the gateway had just been refusing requests.
- In the first second after the upgrade from 26a98fa, `system.nodes` still listed the old nodes. It was not read again.

## The demo

`./lanternfish demo` passed from a fresh clone in 108 s with its build, on eight cores and with Maven's downloads cached. It passed in 84 s from the package, unpacked in a folder with a space in its name.

## Four suspected bugs

| Note | What was seen |
|---|---|
| A refused row of a pack is billed twice | It is: [Z1780](bugs/Z1780-refused-row-of-a-pack-is-bought-twice.md). |
| Long values after many short rows fail | Computed ones do: [Z1781](bugs/fixed/Z1781-long-values-after-short-rows.md). |
| A job with a deadline lists its calls again after losing a worker | As the manual says. With a worker killed during the listing of 200,000 texts, 1,536 were bought live and not 1,024. The bill rose by 0.3%, none was bought twice, and the rows were right. A slow worker was not tried. |
| `read_file` reads at once under `UNION`, `DISTINCT` or `unnest` | As the manual says: a missing file fails the statement with 58P01. With `DISTINCT` and `unnest` applied to the paths, it fails only its row. |
