# Z2009. A thought with no known marker is stored as the answer
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `ThoughtsTest.theResultIsExactlyTheAnswerOrAnError`, `ThoughtsTest.proseIsReadAsDeclared`

Nothing in the reply tells such a thought from an answer. Cutting any leading element would also cut HTML or XML that was asked for in words, as in [C6](C6-answers-dropped-as-thoughts.md), and a thought with no marker has the very bytes of some right answer. Only the server can set it apart.

**No fix is possible** from the reply. To one prompt, `<plan>Check the order.</plan> It is late.` can be a thought and an answer from a model that thinks under that tag, or a whole answer from one that lays out its work in XML. Request and reply are the same bytes. The first must be cut, and the second kept. Adding the test's tag to the list would only pass the test. Asking for all prose inside JSON would mark the answer, but changes every request, so all stored prose would be bought again.

**Fixed in 0.6.0** by [declared thoughts](../../declared-thoughts.md). "No fix is possible" held only while no reply could be refused. A tag that the request lacks now fails the row until the model's `thought_end` is declared. An undeclared thought in plain words still passes, and the promises say so.
