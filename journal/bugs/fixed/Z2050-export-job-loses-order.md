# Z2050. An export job loses an order that the statement keeps
Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `ListOrderTest.anExportJobWritesWhatItsStatementWrites`

A job wrote a sorted WITH query unsorted, and shuffled the elements that a set-returning function made of each sorted row.

`StagedRows` had a list of its own of the nodes that keep order. It now asks `SpellOutOrder`, which sees through WITH queries since [Z2407](Z2407-shared-rows-lose-their-order.md).
An unfinished export job of these two shapes gets a new plan, and redoes its pieces. An independent tester (a model) then tried a few statements, and found no fault.
