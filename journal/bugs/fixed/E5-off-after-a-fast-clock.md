# E5. After a clock was ahead, model_cache = 'off' gives the old answers
Status: fixed
Found by: four independent testers (models); also as G19, N4 and F13
Test: `GatewaysTest.askingAfreshReplacesAnswersThatWereStoredWhileAClockWasAhead`, `OutcomesTest.twoStatementsThatAskAfreshEachKeepTheirOwnAnswers`, `OutcomesTest.aStatementThatAsksAfreshKeepsAnAnswerThatItShared`

Under `'off'`, any answer stamped after the statement's start counted as fresh. One stored while a clock was ahead did so for hours, and outranked its replacement in the index too.

Now only the statement's own answers count, and a replacement is stamped later than what it replaces. With that alone, two such statements would keep replacing each other's answers, so each keeps
its own as [M2](M2-statement-sees-others-answers.md) describes. One that shares another's open request stores the answer again as its own.

It costs calls when two statements under `'off'` ask about a text at different moments: the later one used to take the earlier one's answer.
