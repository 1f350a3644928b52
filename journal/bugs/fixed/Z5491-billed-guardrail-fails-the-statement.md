# Z5491. A guardrail's billed notice for one text fails the statement
Status: fixed
Found by: an independent reviewer (a model), on the fix of Z5490
Test: `OddGatewaysTest.aTextThatOnlyADeclaredGuardrailAnswersFailsAlone`

A gateway always answered one text of 201 with a guardrail's notice, which named another model and counted tokens. The statement failed with 39000, and nothing but leaving the text out could help.

Such a notice looks like the answer of a router's other model, and failing the row for that made good rows NULL ([Z5490](Z5490-router-makes-good-rows-null.md)). So a model now declares its `guardrails`, and a reply under one of those names fails its row alone.
An undeclared one still fails the statement, whose error names the option.
