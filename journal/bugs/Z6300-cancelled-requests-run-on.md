# Z6300. A cancelled statement's answers are thrown away
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `ConnectionsTest.aCancelledRequestIsStoppedOrItsAnswerIsHeard`

On HTTP/2, most of a cancelled statement's open requests run on, and their answers are billed and bought again. Set `http = '1.1'` where that matters.

**Cause.** A reply is discarded at the cancel, but only 12 streams a second are reset.

No fix has been tried.
