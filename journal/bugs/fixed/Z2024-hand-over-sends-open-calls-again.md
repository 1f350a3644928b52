# Z2024. A planned restart sends its open calls again
Status: fixed
Found by: an independent reviewer (a model), on reading the journal
Test: `CoordinatorDrainTest.theCallsThatAreOpenAtAHandOverAreNotSentAgain`

A coordinator that got SIGTERM cancelled its jobs' runs, and then gave the jobs to another. The workers aborted those runs' open requests, and the next runs sent them again. In the test, 5 rows took 8 requests.
[Earlier measurements](../../planned-restarts.md) had 190 to 340 at 1,000 requests/s.

A run's tasks still stop at once, and so does its sending. But it keeps its lease and its books for 5 s, while the next run starts. That run finds the answers stored, or joins the requests that are still open and inherits them.
The old coordinator aborts them at once if the job is cancelled or ends.

Waiting for the open calls before the hand-over was rejected: the quota would idle for as long as the slowest takes.
A job with a budget or a deadline still aborts its calls, since its next run needs the final spending.
