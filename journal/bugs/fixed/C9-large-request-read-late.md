# C9. A large request that is not read within 2 s fails its row
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `ConnectionsTest.aLargeRequestWaitsForAServerThatIsSlowToReadIt`

A server that left a large request unread for 3 s failed that row: `TCP_USER_TIMEOUT`, which bounds how long a request may be in the network, also fires on a closed window. Not blaming the row would only
have sent it for ever. So on HTTP/1.1 the limit is lifted while the peer has acknowledged all that was sent, and set again once bytes move. The gateway's `timeout` still ends the request, and its permit stays
taken until it has arrived. Each poll of an undelivered request makes one more system call.
