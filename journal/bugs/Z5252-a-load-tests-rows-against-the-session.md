# Z5252. A load drops rows by a test against the session
Status: open
Found by: an independent tester (a model)
Test: `FilteredLoadsTest.aTestAgainstTheSessionDropsNoRowUnlessThatIsDeclared`

With `only_new`, `WHERE tenant = current_setting('application_name')` or `= current_user` drops rows and records their files, with no `may_drop_rows`. A later run in another session would have kept them.
The binder computes those functions, so the plan has a constant, and `Dependences` cannot tell it from one that was written. A fix must mark such constants, and still let them serve where the binder needs a value.

`day < (SELECT x::date FROM (VALUES ('today')) v(x))` passes too, since only a cast of a text without variables counts as reading the clock. Counting every cast of a subquery's variable would refuse ordinary tests of a row's own array of dates.
