# Z22. After an extended-protocol COPY fails before its first read, each later query gets the previous query's result
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `MessageOrderTest.aCopyThatFailsBeforeItsFirstReadIsAnsweredOnce`

A client sends Sync after Execute, before it knows that the statement is a COPY, and again after the data. Only the first read of the data swallowed the first Sync, so a COPY that failed earlier answered both.
Syncs that have arrived are now dropped before the server asks for the data. Skipping all Syncs until CopyDone would hang a client that answers the error with a Sync alone. A first Sync that arrives only after the
server has asked is still swallowed by the first read alone.
