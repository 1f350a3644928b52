# Z6721. Two secrets can reach the audit
Status: open
Found by: an independent tester (a model), in a run of its own
Test: `TokenUsersTest.aTokenWithinAUsersNameIsNotShown`, `TokenLoginsTest.thePasswordInARefusedIssuersAddressIsNotAudited`

A token that is typed as the console's user name, and a password in a refused `oidc_issuer`, are stored in the audit.

**Cause.** `Logins.shown` tests only how a name starts, and a refused setting's text is not masked.

No fix has been tried.
