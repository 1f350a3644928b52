# Z6053. A client that was cut off waits for ever
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A client that is cut off from its coordinator for 30 s waits until its own timeout, or for ever. Turn on its TCP keep-alives.

**Cause.** The coordinator's error and reset are both lost in the cut, and a client that only reads sends nothing afterwards.

No fix has been tried.
