# Z1301. A revoked token costs a billed probe
Status: fixed
Found by: the test suite, on a busy machine
Test: `ProvidersTest.aJobOutlivesItsTokensAndTheirRevocation`, `AccessTokensTest.aSecondRevocationSoonAfterIsReportedAsARefusal`

800 rows took 801 answered requests, with hedging off. No row was sent twice: the gateway had answered 801 distinct inputs. Eight or more 401s for the revoked token looked like an outage,
so the worker held its rows back until a probe was answered. With a round trip of 100 ms that happened every time. A token that was revoked just after its renewal was not even replaced, since it had never been accepted.

**Fix.** A request that is refused for a revoked token counts as turned away, and goes again with the next token. Its predecessor's acceptance is enough for a token to be replaced.
A second revocation within a minute counts as a refusal,
so that a gateway which answers 401 to one model or row still fails it.
