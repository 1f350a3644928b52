# Z6031. One guardrail's notice fails a whole statement
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `UndeclaredNamesTest.aTextThatOnlyAnUndeclaredGuardrailAnswersFailsAlone`

One text that gets a guardrail's notice or a fallback model's answer fails the whole statement or job, also under the policy `null`. Declare `guardrails` and `served_as`.

**Cause.** An undeclared name cannot be told from a router that has changed models.

No fix has been tried.
