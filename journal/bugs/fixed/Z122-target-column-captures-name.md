# Z122. A column added to the target of a moved job captures a name

Status: fixed
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aColumnThatIsAddedToTheTargetCapturesNoName`, `RebindingTest.aJobCarriesAColumnThatItsTextCannotSee`

A job that loses a race sees its target's new columns, since it must write whole rows. In `NOT EXISTS (SELECT FROM t WHERE id =
sid)`, a new column `t.sid` then takes the name of the source's, and every key is inserted again. A name can also become
ambiguous. The earlier release did the same.

The tests failed with three repeated keys, and with `column reference "n" is ambiguous`. `Relation.Table` now says how many of its
columns the text can name, and a job's target has those of `SUBMIT`. Later ones are hidden from names and from `*`. An update
carries them, and an insert gives them their defaults. It costs nothing.
