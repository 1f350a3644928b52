# Z342. A view of a whole row, such as `to_jsonb(t)`, leaves out added columns and keeps old names
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `ViewColumnsTest.aWholeRowOfAStoredTableHasItsPresentColumns`

**How it showed.** After `ADD COLUMN label`, an export through such a view lacked the column. After a rename it had the old key. The finder's script showed it; the test was written with the fix.

**Cause.** A view's text is shown the table with the columns that it had at `CREATE VIEW`. PostgreSQL does that for `*`, and not for a row as a value.

**Fix.** A view or function records that it uses a whole row. Its text then names the old columns as before, while the row has today's.

**Rejected.** Showing every view the whole table. A scan's columns are part of the key of its pieces, so `ADD COLUMN` would make every materialized view compute all rows again.

**Limits.** Views of earlier releases have no such record, and keep their rows' shape until `CREATE OR REPLACE`. Changing them unasked would make `ai_classify(to_jsonb(t)::text, ...)` pay for every row again.
A whole row of a file or an external table keeps the columns that the view first saw.
