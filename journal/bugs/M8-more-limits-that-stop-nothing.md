# M8. More LIMITs that stop nothing
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aLimitStopsCallsThroughAnotherLimitAndASample`

**How it showed.** `LIMIT 10` over a subquery with `LIMIT 5000` made 5,000 calls. Over an `EXISTS` with a sample, it asked about the whole table.

**Cause.** `Demand.through` starts anew at each `Rel.Limit`. A sample is drawn before the join that would repeat it.

**A fix would** pass the outer demand through an inner LIMIT whose order agrees, which must keep its own count, and key a sample by its row so that it
can be deferred. None has been tried.
