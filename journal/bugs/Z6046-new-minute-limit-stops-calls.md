# Z6046. A new limit for each minute stops calls
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

Adding a limit for each minute to a busy gateway once stopped its calls for 56 s.

**Cause.** Not traced.

No fix has been tried.
