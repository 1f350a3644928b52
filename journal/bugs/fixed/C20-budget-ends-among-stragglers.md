# C20. A budget that ends among replaced stragglers hangs the statement
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.aBudgetThatEndsAmongReplacedStragglersFailsItsQuery`

**How it showed.** With `max_in_flight = 4`, four slow requests and a budget that ran out just after them, the statement had no open request and never
failed.

**Cause.** The replacements head the queue as hedges. `Sender.serve` asks the ledger for more only for other calls, so the ledger never refuses.

**Fix.** A request is optional only if its rows have another one open. Any other, a replacement too, tells the ledger what it needs.
