# Z6109. Good tokens are refused
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `TokenUsersTest.aKeyOfAnUnknownKindIsPassedOver`, `IssuerTest.aTokenMayCarryAThumbprintThatItsKeyLacks`, `IssuerTest.aNewKeyIsFetchedThoughTheTokenNamesNone`

Tokens are refused if the issuer lists a key of an unknown kind, if they carry a thumbprint that the key lacks, or for minutes after a key with no `kid` is replaced.

**Cause.** The keys are parsed all or none, and chosen by every hint. A kept key matches any token that names none (Z6612).

No fix has been tried.
