# Z6114. An address that is not verified is admitted
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `IssuerTest.anAddressIsUnverifiedHoweverTheIssuerSaysSo`

A token whose `email_verified` is `"False"` or `0` is admitted.

**Cause.** `Issuer` refuses only a claim that prints as `false`.

No fix has been tried.
