# Z3103. A gateway's real limit of one or two requests a second gets too little back-off
Status: open
Found by: a developer (a model), on measuring the fix of Z3102
Test: `RateTest.aRealLimitOfOneRequestASecondIsFound`

With a quota of 10 or 20 and a real limit of 1, the simulated gateway refused 26% to 94% of requests. Since [Z3102's fix](Z3102-heavy-noise-is-found-only-by-luck.md) it refuses 66% to 94%.
With a quota of 50 and a limit of 2, five seeds of ten now have about 20% refused, where all had 2%.

It was not traced. So low a rate probably gives the same share before and after a cut, and passes for noise. That fix is kept, since without it noise slows calls to a crawl.
