# C7. `anyOf` drops properties that the model gave
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `QuestionsTest.theAlternativeThatDropsLeastIsTaken`

With alternatives `{name}` and `{name, vat, note}`, a reply that had `vat` came back as `{"name": ...}`, unless it printed exactly as the second alternative did. `SchemaCheck` took the first that fitted
after dropping properties. It now takes the one that keeps most values, and among equals one that needs no mending. Answers that were stored without their properties stay until they are cleared.
