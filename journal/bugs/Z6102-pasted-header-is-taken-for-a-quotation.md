# Z6102. `strip_quoted` drops a header that the writer has pasted
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `TextFunctionsTest.theWritersLinesAfterAPastedHeaderStay`

`strip_quoted` takes a pasted mail header for an earlier message, unless a colon or a word such as "below" points at it. It drops the writer's lines after it too.

**Cause.** Such a header has the same form as Outlook's earlier message. The other forms of this bug [are fixed](fixed/Z6101-strip-quoted-drops-by-guesses.md).
