# Z6021. A catalog's token can show in an error
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A catalog's token shows in a user's error if the server repeats it cut short, or in an unknown encoding.

**Cause.** The server's message is passed on with only the token's known forms masked.

No fix has been tried.
