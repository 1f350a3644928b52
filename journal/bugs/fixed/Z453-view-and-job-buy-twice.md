# Z453. A view and a job at one owner still buy the same texts twice
Status: fixed
Found by: an independent tester (a model), on the fix of Z313
Test: `GatewaysTest.aViewAndAJobBuyEachTextOnceThoughTheirQueuesAreLong`, `GatewaysTest.nothingIsBoughtThatAnotherStatementStoredDuringTheLookUp`

**How it showed.** A view was made while a job asked about the same 1,500 texts, and over 200 were bought twice. The first test's gateway got 1,542 requests for 1,000 texts.

**Cause.** At [Z313](Z313-overtaken-call-is-bought-too.md)'s second look, a flight still counted as submitted, so it neither waited for the other's open request nor marked the other's queued one.

**Fix.** It stops counting as a buyer until it is queued again, and so asks about the other flight as it did the first time.

With that, the finder's script still bought one text twice. A look-up could miss just before the other flight stored its answer, and then find that flight gone. It now remembers the flight that it began beside, and looks again if that has had an answer.
