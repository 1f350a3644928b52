# Z361. DISTINCT ON still fails a job after a race, right of a LEFT JOIN or deeper in a MERGE's source

Status: fixed
Found by: an independent tester (a model), on the fix of Z282
Test: `OvertakenJobsTest.aJobCommitsAfterARaceThatTouchedNoneOfItsRows`

The jobs failed with 40001, "it picks its rows by chance". [Z282](Z282-distinct-on-counts-as-chance.md)'s fix did not list the duplicates on the right of a `LEFT JOIN`, nor below a filter or a join
in the source of a `MERGE ... BY SOURCE`.

It now does, if the conditions on the way to the outer join read only the keys of the `DISTINCT ON`. Otherwise a duplicate that matches could hide that the
chosen row does not, and the job's real change would go unchecked. That case still fails: see [Z421](Z421-distinct-on-joined-by-another-column.md).
