# Z6009. A thought in plain words passes for the answer
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `ThoughtsTest.anAnswerThatQuotesTheDeclaredMarkerIsWholeOrFails`

A model's thought in plain words passes for its answer, and an answer that quotes the declared marker loses its start.

**Cause.** Both have the same bytes as a good reply.

No fix has been tried.
