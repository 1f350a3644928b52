# Z6704. The console's graph can freeze
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

Its graph can stop refreshing after a double click, and its cards and tables can give different times for a job.

**Cause.** A double click selects a line break, and a page with a selection is not redrawn. A card also counts the time that its step lay failed.

No fix has been tried.
