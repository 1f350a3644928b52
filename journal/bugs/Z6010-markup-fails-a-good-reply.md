# Z6010. A good reply with markup fails its row
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `ThoughtsTest.anUndeclaredModelMayAnswerWithMarkup`

A good reply that holds markup fails its row, and under the policy `null` a refresh can turn such a stored value into NULL. Declare `thought_end`.

**Cause.** An undeclared model's markup is taken for a possible thought.

No fix has been tried.
