# Z5304. A reload of the console puts a password back in the query box
Status: fixed
Found by: an independent tester (a model), in the console
Test: `ConsoleOutcomesTest.aReloadBringsBackNoPassword`

The page keeps its last run in `sessionStorage`, so that it can show the outcome after a reload. It kept the text too, even of a `CREATE USER`.

A text that has the word `password`, or creates or alters a role, is no longer kept. The reloaded page still shows its outcome, but only the SQLSTATE of an error, since a syntax error can quote the password. The page decides this, and not the parser, because the text is stored before any reply, and may not parse.
