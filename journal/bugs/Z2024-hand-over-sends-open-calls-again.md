# Z2024. A planned restart sends its open calls again
Status: open
Found by: an independent reviewer (a model), on reading the journal
Test: `CoordinatorDrainTest.theCallsThatAreOpenAtAHandOverAreNotSentAgain`

A coordinator that gets SIGTERM cancels its jobs' runs, and then gives the jobs to another. The workers abort those runs' open requests, and the next runs send them again. In the test, 5 rows took 8 requests.
[Earlier measurements](../planned-restarts.md) had 190 to 340 at 1,000 requests/s.

No fix was tried. Waiting for the open calls leaves the quota idle for as long as the slowest takes, which may be longer than the drain. Letting workers finish them for the next run needs a call that belongs to no run for a moment,
yet is counted in the job's budget and stopped by its cancel.
