# Z6454. A very large plan's timeout is late
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

A timeout or a cancel can be tens of seconds late for a very large plan.

**Cause.** The plan's text is made for the record before the client is answered, and cannot be cancelled. The tester's script passed once after the fix of Z6450, but no test shows it.
