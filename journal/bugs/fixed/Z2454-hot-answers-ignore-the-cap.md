# Z2454. Equal calls get two outcomes under `max_tokens` from a column
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DoubtfulAnswersTest.aCallHasOneOutcomeThoughOtherRowsGiveItsTextALargerCap`

`HotAnswers` gave a row that had been cut off the value of a larger cap, past the table of outcomes. Its entries now have the cap.
