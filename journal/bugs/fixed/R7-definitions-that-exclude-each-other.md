# R7. Definitions that exclude each other both commit
Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `DefinitionRacesTest.definitionsThatExcludeEachOtherDoNotBothCommit`, `DefinitionRacesTest.aReplacementDoesNotRemoveADefaultThatWasAddedMeanwhile`

A view was committed on a view that had meanwhile gained a column, or on a model that had been dropped. A replacement took away a column or a default
that had just been added and used. A column's comment outlived its rename. Each check had looked only at the statement's snapshot.

The columns of the views that are read or replaced, and the models that are named, are now premises, as in [R6](R6-drop-takes-what-was-moved.md). A
function's replacement is checked against the newest function, and a comment relies on its table's columns.

The report asked that each whole body be unchanged. That would fail a long `CREATE MATERIALIZED VIEW` for a replacement that does it no harm, so only
the columns count.
