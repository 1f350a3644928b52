# Z5301. A view's condition quotes a hidden row in its error
Status: fixed
Found by: an independent tester (a model), on the limits that the manual stated
Test: `HiddenRowsTest.anErrorTellsNothingOfAHiddenRow`, `HiddenRowsTest.anErrorInTheSelectListQuotesNoHiddenColumn`, `ViewBarrierTest.aBrokenFileBehindAViewIsNamedOnlyToItsOwner`

Under `WHERE pg_has_role(region, 'member')`, the view's reader got `role "nosuch" does not exist`. Functions quote no values, but the catalog's look-ups do, and the errors of a scan name files and lines.

An error in a statement that reads through a barrier now keeps its SQLSTATE and loses its message, unless its kind is on a short list that no hidden row can word: see [calls and errors behind a barrier](../../behind-a-barrier.md).
