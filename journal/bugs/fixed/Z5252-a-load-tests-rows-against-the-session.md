# Z5252. A load drops rows by a test against the session
Status: fixed
Found by: an independent tester (a model)
Test: `FilteredLoadsTest.aTestAgainstTheSessionDropsNoRowUnlessThatIsDeclared`, `FilteredLoadsTest.aRowsOwnTextIsATimeUnlessItNamesTheClock`

With `only_new`, `WHERE tenant = current_setting('application_name')` or `= current_user` dropped rows and recorded their files, with no `may_drop_rows`. A later run in another session would have kept them.
The binder computes those functions, so the plan had a constant. In a load it now wraps the constant in `session_value`, which `Dependences` sees and the planner folds.

`day < (SELECT x::date FROM (VALUES ('today')) v(x))` passed too, and so did a row's own `tomorrow`. No plan shows what a text will be, and refusing every such cast would refuse ordinary tests of a row's dates.
So where a cast of text to a time can drop a row, the run checks each text, and fails the load at such a word.
