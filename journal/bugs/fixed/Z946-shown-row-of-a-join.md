# Z946. A view's shown definition adds a column to the row of a join

Status: fixed
Found by: an independent tester (a model), on shown definitions
Test: `ViewColumnsTest.theRowOfAJoinIsNotShownWithAnAddedColumn`

After `ADD COLUMN`, the text shown for `SELECT to_jsonb(j) FROM (t JOIN u USING (a)) j` gave a field `added_1_1`. The fix of [Z600](Z600-shown-definition-of-a-whole-row.md) leaves such a table whole, but a join's row keeps the columns that it had.

**Fix.** A join with an alias counts as a star that cannot be spelled out, so the text is shown as a comment.
