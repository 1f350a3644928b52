# Z2205, Z2556. A view of a view replaces all its random answers
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline; and another, on restores
Test: `StackedViewsTest.randomHistoriesBuyOnlyTheNewRows`

A full refresh of the lower view made the upper one buy 40 of 40 answers again, though no row had changed. A change of a joined table,
another time zone, a restore or the upgrade was enough. Every row that a refresh computed got a new identity, and random answers are keyed by that.

Now [an equal row keeps its identity](../../kept-identities.md). `ViewReuse` no longer holds back the merges of tables under such views.

That left one of the tester's checks failing. A view from before format 3 keeps its random answers by its source's files, and not by identity. So a lower view that is still
refreshed in pieces now stays so while such a view reads it. The project's old stores have no such pair of views, so only the tester's script shows this part.

An independent tester (a model) then found no wrong row or lost answer in stacks of views, but measured a higher [cost](../../kept-identities.md#the-cost).
