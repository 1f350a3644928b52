# Z6722. Queries pile up where workers are short of cores
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

Where workers are short of cores, about 1,000 queries can pile up, and calls nearly stop for minutes.

**Cause.** Not proved. `Senders.tick` visits every waiting call site 40 times a second, and took most of the samples.

No fix has been tried.
