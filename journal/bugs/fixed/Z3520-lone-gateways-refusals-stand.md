# Z3520. A lone gateway's billed refusals of good rows stand
Status: fixed in the promise, since it is no wrong answer
Found by: a reviewer (a model), on the manual's promises
Test: `PoolTest.aLoneGatewaysRefusalsAreReportedAndTheNextStatementAsksAgain`

If a model's only gateway bills for refusing, filtering or cutting off some good rows, and answers others, those rows fail or become NULL with its reason. The manual gave this as a limit of promise 1.

**No fix is possible.** Take a gateway that refuses one text once, and one that always refuses it. Both answer every other row and probe, so all replies are the same until that text is sent again. The first row must be asked about again, since it is good. The second must not, since promise 1 also says that a billed failure is bought once. A probe finds only a spell that refuses everything and outlasts a round trip. [Pools](../../second-opinions.md) are allowed the second purchase. No failure is stored, so the next statement asks again.

**It is no wrong answer.** By default the statement fails with the gateway's reason, and commits nothing. A NULL needs the `null` policy, and `ai_error` explains it. [Promise 1](../../../docs/reference/promises.md#1-an-answer-belongs-to-its-row) now says so, and the test checks that each refusal is reported, bought once and not stored.
