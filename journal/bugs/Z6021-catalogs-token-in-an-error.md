# Z6021. A catalog's token can show in an error
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `EchoedSecretsTest.soIsAnEncodingThatItDoesNotKnow`

A catalog's token shows in a user's error if the server repeats it in an unknown encoding, such as Base32. One that is cut short is hidden since [Z2015](fixed/Z2015-token-in-an-error.md).

**Cause.** The server's message is passed on with only the token's known forms masked.

No fix has been tried.
