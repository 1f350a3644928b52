# Z122. A column added to the target of a moved job captures a name

Status: open
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aColumnThatIsAddedToTheTargetCapturesNoName`

A job that loses a race sees its target's new columns, since it must write whole rows. In `NOT EXISTS (SELECT FROM t WHERE id =
sid)`, a new column `t.sid` then takes the name of the source's, and every key is inserted again. A name can also become
ambiguous. The earlier release did the same.

The binder would have to hide such columns from names and still carry them in rows. Found too late to try.
