# Z533. A list that psycopg passes as `examples` is one example
Status: open
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.aListOfExamplesThatHasNoTypeIsStillAList`

psycopg sends a list of texts with no type, and `examples` takes a text or an array. The model is shown the array's literal as one example, and the answers of the same question with `ARRAY[...]` are not used.

The server cannot tell that from a text in braces, such as an example in JSON. Guessing would change the question, and so the keys, of such texts. No fix was tried.
