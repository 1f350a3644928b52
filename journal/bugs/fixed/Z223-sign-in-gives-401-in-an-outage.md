# Z223. The console's sign-in gives 401 when the directory cannot answer
Status: fixed
Found by: a developer (a model), following up a tester's lead
Test: `LdapTest.aLoginThatTheDirectoryCannotCheckIsRecordedAndNotCalledWrong`

Its text named the outage, but its status said that the credentials were wrong: `expected: 503 but was: 401`. It now gives 503, as the Iceberg catalog does.
