# Z6025. A job waits for a gateway's only owner
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A job that is cut off from the only worker that calls a gateway waits for as long as the cut lasts.

**Cause.** The leader still reaches that worker, so no other takes its share.

No fix has been tried.
