# Z2026. A job shows 0.99 and no reason while it redoes work
Status: fixed
Found by: an independent reviewer (a model), on the journal and the tests
Test: `StandstillTest`

A job that had lost a race showed the same figures for its whole second try. So did one with a slow aggregate after its calls. Both now [say what they do](../../standstills.md). The figure itself still stands. No tester has tried the fix yet.
