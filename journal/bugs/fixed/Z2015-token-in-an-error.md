# Z2015. An error can show a catalog's token
Status: fixed
Found by: an independent reviewer (a model), in the journal
Test: `EchoedSecretsTest.aPartOrAnotherEncodingIsHidden`

Only a whole token was hidden, so a server that repeated it cut short or encoded gave it away. Now any word is hidden that shares eight letters and digits in a row with the token, its hex or its Base64. Dropping the server's message would be surer, but leaves nothing to diagnose by. No tester has tried the fix.
