# Z2517. PostgreSQL's password is sent in the clear to a server that asks for that
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.aPasswordIsSentInTheClearOnlyIfTheUriSaysSo`

The default `sslmode` lets a server decline TLS, and the driver answered any method. Now that method is refused at first, and tried again with TLS required. `sslmode=disable` still allows it.

Demanding a verified certificate too would have stopped catalogs that log in by LDAP or by a cloud's token. So a false server with a certificate of its own still gets the password, unless the URI says `verify-full`. The second try has no test: the tests' server has no certificate. An independent tester (a model) then failed to break it.
