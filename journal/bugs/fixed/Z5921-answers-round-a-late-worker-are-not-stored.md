# Z5921. Answers that are bought round a late worker are not stored
Status: fixed
Found by: an independent tester (a model), in the closing checks of 0.6.0
Test: `StoredAnswerAgreementTest.eachTextHasOneAnswerBesideAWorkerThatLags`

A small query whose owner is late asks another worker, which buys the answer but does not store it. The late owner may store its own answer to the same text.

A gateway numbered its replies, and one of two workers was paused for 1.5 s. Of a query's 1,000 rows, 111 to 224 then had a different stored answer, and 136 to 280 more had none. No row got another row's answer.
One run under `model_hedging = 'off'` was clean, as 0.5.0 is. An overloaded machine showed it without any pause.

A second tester showed that an `INSERT` commits such answers, and that a killed worker is enough.

**Cause.** The design traded those calls for the analysts' waits, by default.

**Fix.** Every call waits for its owner, unless the user sets `model_hedging = 'eager'`. A write always waits. [The options, and what the fix cost](../../answers-from-their-owner.md).
