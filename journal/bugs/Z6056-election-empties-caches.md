# Z6056. A slow election empties the data caches
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

Four seconds without a leader empty every worker's data cache.

**Cause.** `CacheErasure` takes the lack of a leader for being cut off.

No fix has been tried.
