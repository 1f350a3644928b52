# Z3343. The guard on casts refuses conversions that are spelled out
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `LaterLoadsTest.aConversionThatIsSpelledOutLoads`

The fix of Z2153 judged the raw field whatever the statement did to it, and as a date even under a cast to `int`.

Dates are now guarded only under casts to dates, and numbers under casts to numbers. `Respellings` ends the search at a call that takes a date apart or deals with a number's point.
Ending it at every function would have let `left(v, 10)::date` swap day and month. A conversion that it does not know is still refused, and needs `text_columns`.

No tester has tried this fix.
