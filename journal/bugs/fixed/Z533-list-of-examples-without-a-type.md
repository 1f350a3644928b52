# Z533. A list that psycopg passes as `examples` is one example
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.aListOfExamplesThatHasNoTypeIsRefused`

psycopg sends a list of texts with no type, and `examples` takes a text or an array. The model is shown the array's literal as one example, and the answers of the same question with `ARRAY[...]` are not used.

The server cannot tell that from a text in braces, such as an example in JSON. Guessing would change the question, and so the keys, of such texts. So a literal or parameter that reads as an array, and has no cast, is refused with 42P18. JSON with a key never reads as one. Stored views and functions keep their meaning.
