# R6. A DROP takes what was moved out of its reach meanwhile
Status: fixed
Found by: an independent reviewer (a model), on the design
Test: `DefinitionRacesTest.aDropSparesWhatWasMovedOutOfItsReach`

An open `DROP OWNED` dropped a table that had meanwhile been given to another role, and a `CASCADE` dropped a view that had meanwhile been pointed at
another table. The victims were chosen once, and the commit checked only that each still had its oid.

`Premises` now reads what a command decided by again on each newer catalog, and a difference is a conflict. `DROP OWNED` and every cascade choose
through it. Inside `BEGIN` the commit gives 40001. A single statement runs again, and chooses anew.
