# Z741. An unknown finish reason is taken for a whole answer
Status: fixed
Found by: a reviewer (a model), from the providers' SDKs
Test: `RealRepliesTest.aTextIsAnAnswerOnlyIfItIsWhole`, `RealRepliesTest.afterAnUnknownStopOnlyAWholeObjectIsAnAnswer`

Partial prose that ended with `OTHER`, `LANGUAGE` or `pause_turn` was stored, since the code listed the bad endings.

It now lists the good ones. After any other, only an object or array that parses is an answer, and the rest fails its row as cut off. Asking again was rejected: each try is billed, and the reason is likely to repeat.
