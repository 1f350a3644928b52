# Z2463. A silent recording's transcript is never reused
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `RealRepliesTest.theTranscriptOfSilenceIsAnAnswerToKeep`

It was stored as an empty value, which counts as no answer. It now has the mark of a checked text.
