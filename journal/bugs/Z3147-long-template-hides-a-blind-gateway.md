# Z3147. A gateway that drops pictures is not found if it bills a long template
Status: open
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DoubtfulAnswersTest.aBlindGatewayIsFoundThoughItBillsALongTemplate`

The check of [Z2150](Z2150-dropped-attachment-is-answered.md) starts only if a reply bills about its text. With 70 more tokens there was no probe, and 600 wrong answers were committed, as in 0.4.0. Recordings, replies with no usage, and a model that words its two answers differently escape too. Probing every gateway would find most, and was not tried.
