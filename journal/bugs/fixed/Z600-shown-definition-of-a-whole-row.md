# Z600. The shown definition of a whole-row view leaves out added columns
Status: fixed
Found by: an independent tester (a model), as a lead that a developer (a model) then reproduced
Test: `ViewColumnsTest.theShownDefinitionOfAWholeRowHasThePresentColumns`

After `ADD COLUMN`, `pg_get_viewdef` of `SELECT to_json(w) FROM w` gives `... FROM (SELECT a FROM w) AS w`. The view itself has the new column, since [Z342](Z342-whole-row-of-a-view-is-stale.md), so a view that is made from that text differs from it.

The shown text narrows a changed table to the columns that the view first saw, which keeps `*` as it was. One `FROM` item cannot do that and give the present row too.

Now a table whose whole row is used stays whole. An alias list gives back the view's names, and each `*` is spelled out. Where the parser alone cannot spell one, as over `USING` or in `(t).*`, the text is shown as a comment that says why. An error there would break `pg_views` for every client.
