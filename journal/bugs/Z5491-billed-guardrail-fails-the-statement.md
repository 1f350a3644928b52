# Z5491. A guardrail's billed notice for one text fails the statement
Status: open
Found by: an independent reviewer (a model), on the fix of Z5490
Test: `OddGatewaysTest.aTextThatOnlyAStandInAnswersFailsAlone`

A gateway always answers one text of 201 with a guardrail's notice, which names another model and counts tokens. The statement fails with 39000. By [the first promise](../../docs/reference/promises.md), a text that is always refused should cost its row alone. A notice that counts no tokens still does.

**Cause.** It is the price of [Z5490](fixed/Z5490-router-makes-good-rows-null.md). Such a notice looks like the answer of a router's other model, and failing the row for that made good rows NULL. That fix narrowed this test to a notice without tokens, so the old case is back beside it.

**Remedy.** Filter the text out. Do not list the guardrail in `served_as`, or its notice is stored as an answer.

**No fix was tried.** A model could declare a list of guardrail names. A reply under one of them would fail its row alone.
