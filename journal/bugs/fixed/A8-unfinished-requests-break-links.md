# A8. Without a login, 200 unfinished HTTP requests break a node's links
Status: fixed
Found by: an independent tester (a model), on access
Test: `HttpServerTest`, `PgServerTest.connectionsThatNeverLogInKeepNobodyOut`

Each HTTP connection could hold 1 MB of the native memory that the links use too. All of them together may now hold 16 MB, and past that the largest
is closed, so health checks still pass. A limit for each address would not work behind a balancer. Likewise, a full SQL port now closes the oldest
connection that has not logged in, and not the new one.
