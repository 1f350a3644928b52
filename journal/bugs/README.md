# Bugs

One file for each bug, named by its id: whether it is fixed, who found it, its test, the cause, and what was tried. An open bug's test is marked
`@KnownBug`, and the bug is among the [known issues](../../README.md#known-issues). A test whose failure depends on a race, the heap or the machine's
speed is marked `intermittent`, and stays a skip when it passes: remove the mark with the fix. A shared design is told in one entry, which the others link to.

## Who tried to break the fixes

Independent testers (models) each read a group of fixes, and tried them on real clusters for about 30 minutes. Most of what they found were
regressions, or holes in a fix. Every group had some, so a fix that nobody has tried is less sure than its test suggests.

| Fixes | Finds | Still open |
|---|---|---|
| Which failures are a row's, and which the gateway's | Z60 to Z69; C16 was not fixed at all | Z91, C16 |
| Jobs' snapshots, commits and conflicts | Z70 to Z76, Z78 | Z78 |
| File readers, backups, the operator's tools and links | Z80 to Z88 | Z84 |
| Stored answers and cancels | Z100 to Z104 | |
| Privileges, the planner and jobs' pieces | Z110 to Z117 | Z115 |
| VACUUM, budgets, a client's row limit, and the mends of Z71 and Z78 | Z120 to Z126 | Z122, Z123, Z126 |

VACUUM's fixes held through 684 writes beside 167 VACUUMs on two coordinators. The row limit's fix matched a plain SQL function in 8,031 random queries.

**Not yet tried by a tester:** anything on S3; the fixes of node faults, logins and the console; A1, A5, A6, C19, C20, E1, E3, G1, G13, H17, J2 to J4,
J6, J8, J9, K13 to K15, O1, P6, R4, R12, S1, S4, S6, U1, Z1, Z5, Z7, Z8, Z45 and Z92; daily limits; and the mends of Z80 and later.

**Tests that were not seen to fail first:** those of A7, A14, A19, F7, H15, O5, O6, O16, O17, S4, S11 and Y5, parts of those of A8, E3, U2 and Z23, and most of
those for jobs, budgets, stored answers, upserts, VACUUM and the planner's smaller bugs. They were written together with their fixes; the finders' scripts showed most of those bugs.

## What the fixes cost

[The reference job](../../docs/benchmarks.md#against-earlier-commits) takes the same time, calls and CPU as at b6bea6cd, within the spread of one commit's runs.
Costs that it does not meet are in each entry, and in the [changelog](../../CHANGELOG.md) where users must act.
